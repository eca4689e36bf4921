# Averaged buffers

## The problem

Buffers were loaded once and were then each peer's own. So the export of a BatchNorm network had its first statistics,
and scored 0.37 where the trainer's own model scored 1.00. Two peers with one state hash gave two outputs in `eval()`.

## What a batch hands in

Whatever is chosen must be a sum, so that it passes through piles, groups and seals as the gradient does.

| option | result |
| --- | --- |
| Its change to the buffer, added to the state | A constant buffer stays exact. But at staleness 1 the change is of the state before. In a scalar simulation of a variance going from 1 to 1e-4, the lowest value was 1e-4 at momentum 0.1, and -0.25 at 0.5. At 1, which is what spectral norm's vectors have, it swings between -1 and 1 for ever |
| Its new values, whose mean is the state | Convex, so never negative. But a float32 mean of equal values is not that value: after 2,000 simulated epochs of 10 to 60 batches, 93% of a constant buffer's values had moved, by up to 3e-6 |
| **New values and a flag, only if it changed the buffer** | The step divides one by the other, and leaves a buffer alone if its flag is zero. Convex, and constants keep their bits |

The ratio has a second use: any factor cancels. So a batch multiplies both by 2^-40, and a variance of 1e8 passes a
`gradient_limit` of 1e4 with no exception in the protocol. `clip_norm` cannot touch the result either.

The buffers are the last tensors of the first plane, in groups with two new `Optimizer` variants. So `Model` keeps its
encoding, and a run that has begun has no such tensors. The price is that a buffer and its flag must be in one band. In
practice all the buffers are, so a state of over 1 GB can average about four million values, and `init` refuses more.

## The codec

A rotating codec spreads its error over 256 values, and neighbouring variances can differ by 1e16. We did not try it.
Chunks that hold a buffer travel as `f32`. ResNet-50 has 53,173 such values, and the chunk in which they begin is exact too.

## A wrong guess: one update for each epoch is enough

It is what one process with one large batch does. But at staleness 1 each update starts from the state before, which
halves the pace. The test network then scored 0.967 after 80 epochs, and so did its export: equal, and both behind.

One process with the volunteers' batch size would update the statistics with every batch. So for BatchNorm, whose
momentum and count of calls are known, a batch now hands in what `target_samples / its samples` such batches would
give, or twice as many if it is stale. The same network scores 1.000, in three runs of three.

Other buffers get one update an epoch, or half a one, since their momentum is not known. A count beyond 2^24 is only as
exact as a float32 mean: one of 2^26 gained 8 where it should have gained 80. The statistics beside it were right.

## Which buffers

`save_weights` cannot run a forward pass, so it cannot see which change. Averaging a constant is right and costs 4 bytes
a value in each direction, and not averaging a statistic is wrong. So all persistent buffers are averaged, but for plain
tables: masks, indices, and sines and cosines.

A mean is the wrong thing for a queue of samples, such as MoCo's, and nothing shows that. `unshared_buffers` leaves one
to each peer. We first meant `frozen` to do that, but `frozen = ["backbone.*"]` would then have brought the old fault back.

## The cost

Each step compares the buffers with the state's where they lie, copies the changed ones to the host in one piece, and
restores them. For ResNet-50's 159 that took 7 to 25 ms of one core on a loaded machine, beside 1.1 s for a batch of eight.
No graphics card was tried.
