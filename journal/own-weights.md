# Where a trainer's own weights are

Under [local steps](local-steps.md) a trainer has two sets of weights: its own, and the swarm's state from which they have moved. The user has one model.
At first the model kept the trainer's own, and hooks put the state in when it was called, saved or copied. Independent tests of the clients found about ten ways round the hooks, in both directions:
[other weights were sent as a movement](bugs/wrong-2150-other-weights-sent-as-a-movement.md), and [users read the trainer's own](bugs/wrong-2151-model-has-a-trainers-own-weights.md).

## The choice

The own weights have memory of their own. They are copied into the model just before the loss function is called, and the state is copied back as soon as the gradient is there.
Steps, cuts and the ranks' broadcasts use only the separate memory. So nothing that the user does to the model can become a movement, and no read between batches needs to be noticed.

| option | why not |
| --- | --- |
| Mend each hook | No hook sees `parameters()`, a method that is called by name, or a compiled function |
| Point each parameter's `.data` at the own weights during a batch | It needs no copies. But views of a parameter, cuDNN's flat weights and CUDA graphs keep the old address, and would compute on the state in silence. Not built |
| Train a copy of the model | A `training_step`, or a loss that closes over the model, would not use the copy. Not built |
| Keep the state on the card too | It would spare the trip over the bus after each batch, for 4 more bytes a parameter. Memory is what a small card lacks. Not built |

`swarmstep train` runs no user's code between batches. It leaves the own weights in the model and steps them there (`OwnWeights.may_stay`), so it needs no more memory than before. It takes them out before an evaluation.

An edit of the model costs one batch, as without local steps. Before, it cost the epoch's batches so far.

## What it costs

4 bytes for each trained `float32` parameter on its device. A narrower model had such copies already. Each batch has two more copies of the weights and two more checksums.

A transformer with AdamW and rows of 64 tokens, on one thread of a very busy machine. These are the medians of processor time for a batch, in two runs of each:

| parameters | rows | with hooks (ed69aff3) | kept apart |
| --- | --- | --- | --- |
| 133,000 | 8 | 27.3 and 22.5 ms | 27.9 and 25.8 ms |
| 25 million | 2 | 662 and 594 ms | 699 and 672 ms |

So it is about 8 to 9% with such small batches, and the noise is as large. The cost does not grow with the batch. Nothing was timed on a card, where the state crosses the bus after each batch.

## What is left

While the loss runs, the model has the own weights. Another thread that reads it then, or a signal's handler that saves it without raising, gets those. `close()` puts the state back at once, from any thread.
