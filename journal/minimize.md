# The library runs the backward pass

**The problem.** Up to c82c81d5 the package took any PyTorch loop, and inferred what it had meant: which rows a gradient was of, what its loss was the mean of, and whether it had been clipped.
That took 4,500 lines and patches of PyTorch. Each independent test found loops that it misread, and the README still listed eight ways to train wrongly, most with no warning.

**The design.** `Optimizer.minimize` takes a function from a batch to its mean loss and that mean's count. It draws the rows, calls the function and runs the backward pass.
So a batch travels with its ids, nothing is accumulated, and the loop never sees a gradient. What can still be wrong is a property of one function, and can be tested by calling it.

| experiment | finds |
| --- | --- |
| **Swap.** Batches AB and CD must add up to AD and CB | Wrong counts, and rows that affect each other |
| **Scale.** A loss 65,536 times as large must scale its gradient alike | Clipping in any hook, even before it bites |
| **Split.** A batch's summed loss and count must be its parts' | A sum for a mean, and padding in the mean |
| **Repeat.** One batch and seed, twice | Noise that no seed governs, and the size of rounding |
| **Drift.** One batch's loss, before and after all the others | State that each call moves a little |
| **Reference.** Six pairs of rows on made-up weights must give the organiser's count, loss and gradient | One volunteer's `/ 4`, other unit or label smoothing |

The swap keeps the shapes, the seed and each row's place, so dropout cancels. A failure is tried again with dropout, attention and BatchNorm layers out of training mode.
The tolerance is 0.5%, and four times that for a loss that has passed before or matches the reference. Only the organiser can loosen it, with `batch_size` or `loss_tolerance`.

A trial is the first four. There are three at the start, or one beside the reference. The next comes after 400 times as long as the last took, and at once if a hook is added or the keys are amended.

## The gaps that a prototype left

| gap | in the prototype | what closed it |
| --- | --- | --- |
| One volunteer's label smoothing | 5% off, silently. Summed over rows, its loss is nearly the same | The reference compares each batch, and has the gradient's norm and a sketch of 32 sums. Dropout is at rest, so most losses have no noise left |
| A wrong count, with one short row in 50 | A third to a half of starts passed | Rows are scanned for the extremes of their shapes and padding: 65,536 by the organiser, or 512 by a peer with no reference. Those are in every trial |
| Slow hidden state | Two starts in three passed | The drift. It must show twice, since a cache may be filled once |
| Attention dropout with no padding | Two sound losses were refused | Attention layers rest too |

The made-up weights have one mean for each vector and small matrices, and fit `bfloat16`. Tensors are known by their places, so wrappers do not matter.
If the organiser's model had other frozen weights than the run's, the figures cannot be compared, and volunteers are warned in place of being refused.

A tester who had only the guides found that resting hid too much. A volunteer whose model was in `eval()`, as `from_pretrained` leaves it, passed, and with BatchNorm its updates were 50 to 90% off. So did another dropout rate.
Such a model is now put in training mode, and the rates are compared. Single layers in `eval()` only bring a warning if the organiser's differ: peft wraps a model that is in `eval()` in one that is not, so the organiser's may be so by accident.

That tester also found that a diffusion loss which predicts the clean sample passed for one that predicts the noise, in ten starts of ten: their means are alike.
Such a loss is now also run with its noise drawn on the processor in `float32`, from fixed seeds. If the generators end as the organiser's did, the draws were the same, and the median batch must agree within 2%.

## Results

`python/tests/test_losses.py` plays 88 loops on a real peer, and recomputes each update.

| loops | within 0.02% | within the run's tolerance | refused | silently wrong |
| --- | --- | --- | --- | --- |
| 48 sound | 44 | 3, with a router's loss | 1, which draws noise from its own generator | 0 |
| 40 faulty | 2, whose faults do no harm | 1, a tiny second term | 37 | 0 |

The experiments were also repeated by themselves, in three starts each at batch sizes 2, 8 and 32. The 38 other sound loops that can be played so passed all 342, and 114 comparisons with a reference.
Of the 25 such loops that the experiments should refuse, 24 were refused in every start. The other is the noisy sum, below.

The reference on distilgpt2 takes 4 kB. These are a volunteer's gaps from an organiser in `float32`:

| the volunteer | loss | gradient's norm | sketch | |
| --- | --- | --- | --- | --- |
| the same | 0.0003% | 0.0001% | 0.0001% | passes |
| label smoothing of 0.01 | 0.02% | 1.0% | 1.0% | refused |
| `bfloat16` autocast, or weights | 0.005% | 0.2% | 0.5 to 0.7% | passes |
| `bfloat16` weights and smoothing of 0.1 | 0.2% | 9.9% | 9.8% | refused |

So the loss alone would show neither smoothing. In a narrow type the norm may be 4% off, which lets a smoothing of 0.03 pass.

## What it costs

As shares of the training thread's processor time, in one run each, on one core of a machine with twice as many busy threads as cores. Later trials add a 400th of the wall time.

| model and batch | a batch | checksums | the model's members and hooks | the start, with no reference |
| --- | --- | --- | --- | --- |
| distilgpt2, 8 rows of up to 128 tokens | 7.2 s | 0.6% | 0.01% | 25 batches |
| distilgpt2, 8 rows of up to 32 | 2.0 s | 2.1% | 0.04% | 26 |
| a Llama of 25,000 parameters, 8 rows of up to 24 | 18 ms | 0.9% | 1.4% | 49 |
| a perceptron of 420 parameters, 8 rows | 3 ms | 1.2% | 3.5% | 116 |

The aim was 2%. By these figures distilgpt2 meets it from about 350 tokens a batch. It is missed for toys. A checksum reads the parameters once at the memory's speed, which was 10 GB/s there.
For the small Llama, comparing members without a walk and joining small tensors as bytes took the whole from 4.8% to 2.3%.

**The checksum has since become 2.3 times as fast.** PyTorch's sums down columns read 6 GB/s on a busy core where a plain loop in C read 16. [A hash of our own](../crates/python/src/checksum.rs) reads 14, and also sees a move by any distance.

| distilgpt2's shape, tokens a batch | 8 × 32 | 8 × 16 | 8 × 8 | 4 × 8 | 1 × 8 |
| --- | --- | --- | --- | --- | --- |
| before, as a share of the batch's processor time; three runs in turns | 1.6 to 2.2% | 2.9 to 3.3% | 3.9 to 4.8% | 5.4 to 5.5% | 6.5 to 7.0% |
| now | 0.8 to 0.9% | 1.3 to 1.4% | 1.9 to 2.5% | 2.3 to 2.6% | 2.9 to 4.2% |

So with the trials the aim is met from about 100 tokens a batch, **and is still missed below that, and for toys.** It is now one reading at the memory's speed, so only checking less often would meet it there, and that let an edit pass before (below).
XXH3 read only 5 GB/s in a development build. Several streams at once gained a fifth in C, and prefetching nothing.

## Norm layers on a card

The host turned BatchNorm's new statistics into parts of the gradient, and so waited for each batch. Now the buffers travel behind the verdict, in the same copy, and that arithmetic is [a pure function](../python/swarmstep/model/changes.py)
of them and of the state that the batch began from. It runs when the copy has arrived, and adds to a part of the sum that lies on the host. The node hears of the buffers' growth with the sum, and no longer with each batch.

- The card leaves out a batch whose statistics are not finite or are over the limit. What the host then works out can be larger still. If that is over the limit, the gradient has been added already, so the whole sum is dropped.
- Doing the arithmetic on the card would have been a second copy of it, in `float64`, with a dozen launches for each layer.

No real card has been tried. On the stand-in, a batch now waits for nothing unless the run lists buffers under `averaged`, or the peer has local steps, or several ranks or devices. A listed buffer's change is handed in again by later batches,
which must know whether its own was sound. With `momentum=None`, PyTorch's BatchNorm itself waits.

## Edited parameters

The old code compared parameters in full only now and then, and relied on counts of writes, samples and a patch of `.data` in between. An edit that was undone in time passed.
Now every batch is followed by a checksum, on the device, and its flag goes into the same verdict as a NaN. That deleted the comparison on the thread that hands sums over.
Small tensors are joined and compared with a copy, and on a card the words of large ones are dealt into 1,021 sums. Only a move by a multiple of that many words is not seen there.
A first version summed rows of 4 kB, and a reviewer objected that it missed any move within a row. The first table of costs is that version's. On 313 MB, its sums took 36 ms, whole columns 155, and columns in blocks of 64 rows 33.

## What was tried, and failed

| idea | why |
| --- | --- |
| Keeping `step()` beside it | With no function to call there is no experiment, so it needs the inference or blind trust |
| A batch against two uneven parts | It refused nine sound loops, and missed clipping that had not bitten yet |
| Comparing only gradients in the swap | bfloat16 moves distilgpt2's by up to 5%, and four of six wrong counts passed. The summed losses agree to seven digits |
| Rows as the default count | Rare short rows were silently wrong |
| Trials at batches 16, 64, 256 and every 1,024th | A trial costs 6 to 13 batches, so that is over 10% of the first 256 |
| A factor of 1.01 to measure rounding | At the largest loss scale that fits, it overflowed every time. It is 0.99 |
| Refusing every buffer with `persistent=False` that changes | Rotary tables and masks are such caches. Only the drift tells state from a cache |
| Hashing a stream's rows in place of its gradient, so as not to wait for a card | At first no epoch closed. The node renames a stream's samples by that hash, and a sum whose weights came late was rebuilt under the old names. It now takes the new ones |
| Sixteen seeds for the split | A noisy sum for a mean passed three starts of nine. A gap of over 25% now gets 256, and it was refused in 45 of 45, and its sound like in none |
| Some odd rows at random in each trial | One trial could miss the short one. The shortest and the longest are in all |
