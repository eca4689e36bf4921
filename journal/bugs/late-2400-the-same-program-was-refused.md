# LATE 2400: the first trainer's own program was refused at a later start

**Fixed.** Found by an independent test of the reference, by a model. The bugs came with [the reference](../one-reference.md), and no release had them.

## How it showed, the causes and the fixes

| the program | cause | fix |
| --- | --- | --- |
| A data set that augments with a generator of its own | Two samples were taken to have the same noise if the global generators agreed | Samples count only if all come out the same a second time. Otherwise the means over many draws decide |
| One whose augmentation is fixed for each process or pass (found while fixing that) | The loss was compared on other inputs | If its plain rows are the run's, and what it makes of them is not, a difference brings a warning |
| A mean teacher. Once that had moved far, four times the loss was let in | Only tensors that the first batches moved were made up | All under `averaged` and `unshared_buffers` are, but for masks |
| A function that holds BatchNorm in `eval()` from some epoch, at its next `minimize` | It was told that the epoch is 0, but the layers were as a later epoch had left them | The first modes and rates are put back, if a call shows that the function is what changes them |
| A count of targets, where most rows have one | Eight rows decided that it was a count of rows | Counts of the reference's own rows come first. On streams, no unit is refused if both sides have a batch that counts one for each row |

## Cost

The first trainer of a loss with noise computes twelve more batches of two rows. A volunteer whose own `Dataset` transforms the run's rows wrongly is warned, and is not refused.

## Tests

`python/tests/test_later_trainers.py` has one for each.
