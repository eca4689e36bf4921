# An epoch's arithmetic at 400M

## The problem

A profile of six real peers at c82c81d5 gave, in core-seconds an epoch: 59 for Muon over all keepers, 4.5 for a fibre owner's sums (scaled to 800 online), 2.2 for encoding, and 0.8 for applying the step.
All four lie between the cut and the seal. Decoding must keep its bits, and we kept those of sums and encoding too, so that no version or format changed. Only Muon's bits are free.

## The roofline

One EPYC core at 3.56 GHz, measured with bare loops: each cycle it does two 512-bit fused multiply-adds, two products of 16-bit pairs (as many as of `bf16`), two float additions, or four integer additions.

| | operations | floor, core-seconds |
| --- | --- | --- |
| Muon in `f32` | 4.6 T at 228 G a second | 20 |
| Muon in 16 bits | 5.2 T at 456 G a second | 11.5 |
| an owner's sums of "1 of n" with factors | for each value of each part 0.11 ns to rotate, 0.06 for the factors' product, and about 0.07 to decode factors and encode the sum | 0.9 |

## What was reached

`cargo run --release -p swarmstep-tensor --example epoch_costs`, old and new in turn on one core, three runs, in core-seconds. The machine's other cores were overloaded, which costs up to a third, and they share caches with it.
"Old" is the commit "Time an epoch's arithmetic, and pin the bits of mixed sums".

| | old | new | AVX2 only, old | AVX2 only, new |
| --- | --- | --- | --- | --- |
| encode 1 bit with factors | 1.94, 1.74, 1.87 | 1.18, 1.16, 1.22 | 1.92, 1.66, 1.90 | 1.77, 1.33, 1.79 |
| encode 1 of 32 | 1.24, 1.04, 1.28 | 0.92, 0.80, 0.71 | 1.33, 1.05, 1.20 | 1.13, 1.13, 1.22 |
| an owner's sums, 1 bit | 4.79, 3.89, 4.65 | 3.33, 3.16, 3.32 | 6.01, 4.59, 5.95 | 5.39, 5.38, 5.41 |
| 1 of 4 | 5.20, 4.44, 6.33 | 2.51, 2.35, 2.55 | 6.59, 5.14, 6.52 | 4.15, 3.67, 4.02 |
| 1 of 32 | 3.49, 3.25, 3.50 | 1.51, 2.10, 1.99 | 4.84, 3.85, 4.71 | 3.49, 2.27, 3.24 |
| keepers' means of 13 groups | 6.79, 6.01, 6.06 | 4.42, 4.32, 4.76 | 8.55, 6.68, 8.92 | 7.50, 6.55, 7.65 |
| Muon | 43.9, 42.9, 44.5 | 25.5, 22.9, 24.7 | not run | 41.4, 41.0, 54.4 |
| decode, apply and hash | 0.69, 0.62, 0.61 | 0.49, 0.55, 0.52 | 0.72, 0.65, 0.74 | 0.64, 0.58, 0.62 |

"AVX2 only" is the same core with `--cfg disable_dispatch_avx512`, which BLAKE3 and `faer` ignore. No ARM machine was run. There Muon stays in `f32`.

The same on another EPYC that ran nothing else, three runs in turn, gained less. Muon fell from 39 to 42 to 23 or 24, sums of 1 of 32 from 5.1 to 3.1 to 3.4, sums of 1 bit from 6.3 to 5.6, and the step from 1.03 to 0.87.
**Encoding 1 bit took 1.84, 2.76 and 2.52 there, against 2.14 before.** So it was slower in two runs of three, which we have not traced. 1 of 32 fell from 1.5 to 1.2 in all.

Six real peers at 400M with Muon and `factored`, for 60 s, with `perf` counting each thread's time. The new build had other changes too, such as keepers on every member, so its epochs and wall times say nothing about these.

| core-seconds | db21311a | new |
| --- | --- | --- |
| making and encoding a contribution | 1.56, 1.75, 1.67 | 1.15, 1.14, 1.10 |
| sums, Muon and steps of all six, an epoch | 61, 60, and at most 73 | 37, 36, 36 |

## Each change by itself

The first is against the old code. The others were each taken out of the new code, in the same three turns.

| | without | with |
| --- | --- | --- |
| **Four rows share each load of a factor** (from e7b87ca7): encoding 1 bit | 1.94, 1.74, 1.87 | 1.15, 1.02, 1.37 |
| **Rotating in integers:** sums of 1 of 4 | 3.59, 4.14, 4.13 | 2.51, 2.35, 2.55 |
| and of 1 of 32 | 2.23, 2.97, 2.16 | 1.51, 2.10, 1.99 |
| **Muon's products in integers** | 34.2, 40.1, 35.0 | 25.5, 22.9, 24.7 |
| A float rotation by shuffles and fused additions: keepers' means. **Dropped** | 4.28, 4.44, 4.72 | 4.22, 3.38, 4.21 |
| Tiles of 256 blocks for factors: sums of 1 of 4. **Dropped** | 2.37, 2.33, 2.48 | 2.22, 2.36, 2.37 |

The last two left in the commit "Drop two changes to sums that gained nothing". The rest of Muon's gain, from 44 to 36, is memory that is used again and plain loops in wide vectors, which were not timed apart.
That memory stays with its thread, up to 96 MB each, so a keeper holds up to 0.4 GB between steps.

Two changes in the node were not timed. A run that clips keeps each shard's mean from its measuring to its step, which saves the row "keepers' means" once.
And sums have threads of their own: a real peer's log showed sums of 20 ms waiting behind a lone shard's step of 200 to 330 ms.

## Sums in integers

A block of "1 of n" is a scale of 9 bits times zeros and ±1. After three transforms its integers have at most 15 bits, so `f32` never rounded, and 16-bit integers give the very same values. With a block in each lane they need no shuffles.
Zeros' signs had to be kept too, since a weight of -0 shows them. `rotation/integers.rs` has the two conditions under which a block goes the old way. Formats of 1 to 4 bits do round, and so stay in floats.

**A sum does not cost in proportion to its bytes, and cannot while each part has its own rotation.** 1 of 64 has a quarter of the bytes of 1 of 4, and takes three quarters of the time.
The profile of 1 of 16 is flat: 25% in the factors' product, 17% in the transforms, 19% in getting values into and out of lanes, 10% in adding, and the rest in decoding factors and encoding the sum.
If parts shared two of their three rounds, about half would remain. That needs new formats and a trial of their noise, and was not built.

## Muon in integers

`bf16` products need a recent CPU. Products of 16-bit integers are as fast, exist on every AVX2, and round less: each row is scaled so that its length fits, and then no dot product can overflow.
The error is that of the whole result, against the textbook's iteration in `f64`, in NumPy at 1024 × 1024:

| | noise | strengths 1/n | one direction and 3% of noise | rank one |
| --- | --- | --- | --- | --- |
| the textbook in `bf16`, as Muon is usually run | 0.011 | 0.034 | 0.056 | 1.2 |
| integers, five iterations on the squares | 0.013 | 0.56 | 72 | 750 |
| with the mean of each diagonal kept out of the rounding | 0.002 | 0.005 | 0.003 | 0.04 |
| **and `X` worked out afresh after three** | 0.0015 | 0.0007 | 0.0001 | 0.003 |

**We first took the third row,** which has 12% fewer operations. A unit test then found an error of 19 for a matrix with one heavy row and one heavy column, and of 44 for one of a few distinct values. With the fourth both are under 0.06.
The tests hold the error to a tenth of `bf16`'s, so no trial of the loss was run.

The commit "Run Muon's products in 16-bit integers, with kernels of our own for f32 too" did without `faer`. It came back for small matrices and other CPUs, where ours were never timed.
That commit also showed that **`nor_is_it_over_that_bound_after_a_hundred_steps` passes by chance.** It allows 0.06 and has 0.059997, and other last bits gave 0.060014.
Over 200 seeds of the code, the old arithmetic has a mean of 0.0601, and is over the bound 109 times. The test is unchanged, and may fail on another CPU.

## What stands in the way

Muon's innermost loop has two thirds of its time, and runs at about 70% of the peak on the loaded machine. The rest is moving squares through the third cache. Applying a step is 40% BLAKE3 and 21% one pass over memory.
Encoding is flat: 19% in the rotation, 14% in first reading the gradient, and about 30% in six products that may not be fused.
