# A framework's loss does not state its count

## The problem

`minimize` takes a mean loss and its count. Programs under `Trainer` and Lightning return only the loss, and had to keep working unchanged.
At c82c81d5 some 2,000 lines read the count from the loop, and a wrong reading trained wrongly in silence.

## What we chose

The connector proposes counts, and `minimize`'s experiments decide. A wrong proposal costs one failed trial at the start, and no wrong update.
The proposals, in `python/swarmstep/frameworks/counts.py`, are in this order:

| count | why it is there |
| --- | --- |
| the `total_weight` that the last cross-entropy saved for its backward pass | It is exact for any shift, padding value or class weights. It is also the unit that c82c81d5 used, so old and new releases can share a run |
| the last divisor, or the one before | `(losses * mask).sum() / mask.sum()` |
| the batch's labels, without and with the first | Compiled code shows no graph |
| the rows | Last, since they pass wherever rows have one length |

Only the graph's operations on single values are walked, so the model's own part is never visited.

Beside the tests, 19 ordinary programs were each tried once on a real peer, and none was refused. Under `Trainer` they had GPT-2 with dropout and padding by batch, BERT with random masks,
label smoothing, NEFTune, checkpointing, packed rows and batches of one. Under Lightning they had BatchNorm, torchmetrics, weight averaging and `bf16-true`. Their updates were not recomputed.

## What else was considered

| option | why not |
| --- | --- |
| Shifted labels, labels, then rows, as in the prototype | Of the 16 losses in `test_framework_losses.py`, three have a count that none of these gives: answers' positions, class weights and a mask of the user's. c82c81d5 trained those. And a batch that is a plain tensor would weigh by rows where it had weighed by tokens |
| A `TorchFunctionMode` that notes each cross-entropy (not built) | It would put a Python call before every operation of every batch |
| Keeping the user's optimizer, which would find no gradients (not built) | Some optimizers step in hooks of the backward pass. And the logs should show the run's rate |
| Letting the framework run the backward pass | Then there is no function to experiment on. That is why the connector for accelerate went |

## What we got wrong

- We took only the last divisor. A `compute_loss` that also divides by `gradient_accumulation_steps` hid the true one, and was refused.
- We meant to run the checks when the loader is made. Lightning makes it before `on_train_start` and `on_train_batch_start`, in which a module may set up what its loss needs. They now run at the first batch.

## What is left

- With a `loss_tolerance` of 1 or more, no experiment tests the count, and the first proposal is believed. [With `batch_size` one does](bugs/wrong-2203-guessed-count-never-tested.md).
- A `compute_loss` that multiplies by the number of ranks expects all ranks' count. No experiment shows a constant factor in a run's first trainer, so the connector looks for that one in the graph.
- A hook that edited gradients found none, and got only a warning. [It is refused since](bugs/wrong-2202-gradient-edits-had-no-effect.md).
