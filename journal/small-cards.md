# Fitting a model to a small card

## The problem

For a 405M Llama `train` demanded 8.2 GB free at 1,024 tokens and 10.2 GB at 2,048, so the commonest card could not take part. It never compiled, older cards computed in float32, and the trainer ended when one row did not fit.
The aims were 6.5 GB at 2,048 tokens, and 95% of a plain compiled loop's speed. All figures here are from a processor.

## The floor

Weights, gradients and the epoch's sum take 12 bytes a parameter: 4.86 GB. Local steps with Muon add 0.40 GB. With a tenth kept free, 6.5 GB leaves 1.05 or 0.65 GB for a pass.

## What each step gains

Memory is the peak of one row of 2,048 tokens in bfloat16 beside the gradients, from PyTorch's profiler. Speed is of a 28M Llama in float32 on two cores, as the median of 12 interleaved passes against `torch.compile(model)`.

| way | GB | speed, not compiled | speed, compiled |
| --- | --- | --- | --- |
| the model's own code | 5.26 | 0.92 | 0.98, and 1.00 with the head compiled too |
| the loss in pieces | 4.36 | 0.87 | 0.94 |
| all layers checkpointed | 1.55 | 0.76 | |
| both | 0.65, compiled or not | | 0.73 |

The trainer's own count, in a real run with local steps, was 5.91 GB less the 5.26 that stay: the same 0.65. Several passes in a batch were not timed apart, since on a processor one pass fills the second that a batch may take.

With 6.5 GB free, `python -m bench.card.memory` counted 5.8 GB of tensors with 24 of 26 layers checkpointed. With `--local-steps muon` it was 5.9 GB and all 26, and with `adamw` 5.8 GB and 24, with the moments on the host.
The weights, their gradients and their sum take 4.9 GB of that.

## The loss in pieces

| option | why not |
| --- | --- |
| Call the backbone, and apply the head and any cap from the config | It needs a list of families and their keys, and each other term of the loss written again |
| Pieces of the tokens | Each piece writes a whole gradient of the head, 0.3 GB. Worked out, the peak is near 0.95 GB |
| The head's gradient computed in the forward pass | It saves computing the logits twice, but under float16 it would come before the loss is scaled |
| **The head returns a stand-in that notes what is done to it; pieces of the vocabulary** | Chosen. The model's own code caps the logits and adds its terms. Anything unknown raises, and the model keeps its own loss |

Of 141 kinds of tiny model that `init` would take with one common config, 132 passed the comparison for both pieces and checkpointing. Three have no layers that transformers marks as repeatable. Five have another head or read the logits' shape. OPT needed `contiguous`, which was then added. None ran and gave another gradient.

## Other choices

- **The peak is counted, and not guessed.** The old rule was three times what a forward pass saves, which says nothing under checkpointing. A dispatch mode counts live tensors and raises at the limit, so that it works on a host too.
- **Layers are compiled one by one,** so like layers share one compilation: 69 s at 405M, with the comparison. Checkpoints are outside the compiled code, so that adding some needs no new compilation. Layers with hooks are not compiled, since a lost balancing loss would hide in bfloat16's rounding.
- **Local steps had a hidden peak.** A contribution that is cut in mid-step copied Adam's moments of the embedding, 0.6 GB, in mid-batch. It now works in pieces.
- **AdamW under local steps takes 20 bytes a parameter,** 8.1 GB. With its moments on the host the card needs 12. They cross the bus twice a step, which is worked out at under a second. On a processor that copy is from the host to the host, so only its arithmetic is tested.

## Against a plain loop

`bench.card.llama --small`, in turn on the same two cores of a machine with a load of 30 to 50, with a release build, AdamW and 128 rows an epoch:

| rows a second | first | second | third |
| --- | --- | --- | --- |
| plain compiled, 4 rows a pass | 3.23 | 3.24 | 3.34 |
| plain compiled, 8 rows a pass | 3.73 | 3.60 | 3.50 |
| `train`, counted in seals, 2 rows a pass | 3.58 | 3.33 | 3.23 |
| share of the better plain loop | 96% | 92% | 92% |

So the aim was missed in two runs of three. The noise is as large as the miss: at other times the plain loop with 4 rows made 4.01 and 2.36. Two things stand in the way. A batch may take one second, which here is two rows, and those cost 7% against four.
And the only trainer waits 1.1 s in each epoch of 35 s. On a card one second has far more tokens.

In a fourth run the plain loop made 3.34, 3.32 and 3.65 with 2, 4 and 8 rows. The machine's load then rose from about 40 to 90, and `train` made 2.80 with AdamW, which is 77%, and 2.78 with Muon, over one epoch each. The load is the likely cause, but no plain run followed to show it.

With Muon a development build made 2.45 against 4.01, since its step took 15 s of each epoch on the same cores. An earlier run of the release build with Muon closed too few epochs to give a rate.
