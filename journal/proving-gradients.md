# Proving gradients

## The problem

[The rule on norms](faulty-gradients.md) guesses whether a machine is sound from the size of its gradients. So it left out rare hard examples ([WRONG 122](bugs/wrong-122-rare-class-left-out.md)),
volunteers with harder data ([WRONG 451](bugs/wrong-451-own-data-looks-faulty.md)) and a quick trainer among slow ones ([HANG 500](bugs/hang-500-easy-samples-outvote-a-quick-trainer.md)).
It let a fault of twice or half the gradient count ([WRONG 450](bugs/wrong-450-faults-that-look-sound.md)). Those pages showed that no rule on norms can tell. They did not show that nothing can.

## What we built

A faulty machine can find that out by itself, and peers report their own norms anyway. So no message is new.

- **The machine's test** (`training/machine_test.py`). Each device multiplies two small matrices, and must give what NumPy does. The trainer then computes a known batch of two rows on made-up weights.
  That must give what it gave at the start, when the trainer was compared with [the run's reference](one-reference.md). The test comes after 400 times its own length, and at least 32 batches.
- **A large batch is computed again** (`training/soundness.py`), with the same noise, and the machine is tested. Large means over four times the longest of the last 128 to 256 batches, or of all that were proved.
- **A sum of such batches is proved.** From version 3004 on its peer reports no norm for it, so no leader leaves it out. Its usual norm still has a say in the median that the others are held to.

| what a test finds | what follows |
| --- | --- |
| The same answers | Its batches are proved |
| Wrong matrices, or the same loss and 1.4 times more or less of the same gradient | It warns, and leaves its batches out until a test passes |
| Anything else, or a large batch that does not come again | No proof, so the rule on norms judges it |

A loop may change a temperature, or how much of a gradient is reversed. It must not be stopped for that, and so the last row exists.

## Figures

All are from processors on a very busy machine, one run each. No graphics card was tried, only the tests' stand-in.

Fifteen real trainers fitted a logistic regression with 81 positive rows among 81,000, until that many rows had counted.

| | positive rows that counted | times that one was computed | trainers that were ever left out |
| --- | --- | --- | --- |
| without proofs | 80 | 138 | 5 |
| with proofs | 81 | 124 | 0 |

Either way 79 were distinct, as a few rows of the second pass came before the last of the first. This script does not reproduce the 70 of 81 on the bug's page, probably because rows that were left out were drawn again until they counted.

Faults of twice and half the gradient were found by the next test, in `float32` and `bfloat16`. A sound machine with dropout and BatchNorm proved every batch in both, and under autocast.

The share of the loop's processor time that it takes, for a network of three layers:

| parameters | rows in a batch | a batch | the machine's tests | keeping and measuring each batch, and proofs | in all |
| --- | --- | --- | --- | --- | --- |
| 816 | 16 | 3.1 ms | 0.6% | 8.6% | 9.2% |
| 0.8 million | 64 | 11 ms | 0.3% | 4.6% | 4.9% |
| 3.1 million | 512 | 175 ms | 0.3% | 1.0% | 1.3% |

The aim was 2% at most, and small batches miss it. Each batch's gradient is read once more, whatever its rows. The pass that finds its peak could measure it too, but comes after the batch can be computed again. The start takes 13 more calls of the loss, on two rows each.

## Options

| option | what came of it |
| --- | --- |
| Give rows that were left out to a second trainer | Not built. It needs new messages and a wait, and a stream has no rows to give. Its gain would be `Peer` loops, and a large fault that repeats on its batch and spares the known one |
| Compute again on the processor in `float32` | Not built. It takes minutes and a second model, and a user's loss names its device |
| Hold the gradient to the slope of the loss | Not built. Straight-through estimators and stopped gradients would fail it |
| Hand in the second result, and spare the copy of the first | Not built. A batch that noise made large would be drawn again, which is a bias |
| Prove every trainer's first batch | Built, and dropped. It broke the test that a loop is checked only once. The first checks give the first bound |
| Keep Python's generator too, beside torch's and NumPy's, for each batch | Built, and dropped. Keeping all three took 5.0% of a tiny model's loop, and 1.5% at 0.8 million parameters. These two take 4.4% and 1.2%, and that of torch alone 1.3% and 0.4% |
| Measure a batch with `_foreach_norm` on a processor | Built, and dropped. With it, proving took 4.0% at 0.8 million parameters, and with dot products 3.4% |
| Test the machine after the batch has been computed again | Built, and dropped. A loss that notes its last call then had the known batch there, and a test of the losses failed |
| Read a card's length in a transfer of its own | Built, and dropped. It rides with the batch's other figures |

One wrong guess: we took an unchanged loss beside a scaled gradient for a sure fault. A test's loss was zero on made-up weights, its loop multiplied it by 1,000, and the trainer left itself out for good. A loss of zero proves no fault.

## What it does not do

- A fault of under four times the recent batches counts until the next test, and for good if it passes before that.
- `Peer` loops have no loss to compute again. The built-in job tests only the matrices, since made-up weights need a copy of the model on the host. Neither proves a gradient.
- A machine that was faulty when it gave the run its reference is wrong only by the matrices.
- A card that runs ahead tells of a large batch too late. That batch has no proof, and the host waits for each of the next 1,024.
- While a large batch is proved, the host holds a copy of the gradient and one of the weights.
