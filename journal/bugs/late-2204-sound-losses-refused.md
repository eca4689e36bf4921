# LATE 2204: the checks refused sound losses

**Fixed.** Found by independent tests of the clients and of the public guides, by models.

| what was refused | cause | fix |
| --- | --- | --- |
| `F.dropout` on graphs, an LSTM's dropout, OPT, and BatchNorm with no running statistics | The second try rested layers by their classes' names | It also turns dropout functions off, and lends BatchNorm statistics |
| Masks that are drawn row by row, and wav2vec2 | A row's noise follows the rows before it | The swap is averaged over 24 to 60 seeds |
| LeViT | At rest its attention caches a part of the graph | What a resting layer caches is forgotten after each call |
| The organiser's own loss, in 13 to 30 of 120 starts, if its noise has a long tail | Only the organiser's variance counted | The larger variance counts, and there are three tries |
| BatchNorm with batches of 2 or 3 | The split gave it one row | It rests there |
| A volunteer whose memory holds one row | The swap takes three | If larger batches run out of memory, the swap and the split are left out |
| `loss + 2.0 * term` on two ranks | Any product by 2 was taken for the ranks' number | Only a factor of the whole loss is |

Padding on the left is rightly refused, and the message names it.

## What failed

Resting every module would hide a router's loss or a mixup that is computed only in training mode, so it was not built.
The average alone let masks pass with a count of rows, as their noise is many times the error. So one collated batch is also cut up and swapped, in which that noise cancels exactly.
Noise that the model itself draws row by row has no such test, and [can hide a wrong count](../../docs/limits.md#other-limits).

## Tests

`python/tests/test_sound_losses.py`. The faulty losses of `python/tests/test_losses.py` are still refused.

## Cost

A trial that needs the average takes 100 to 250 batches. Memory is known to be short only if the allocator says so, and not if the system ends the process.
