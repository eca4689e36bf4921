# WRONG 301: with Muon, `clip_norm` counts the codec's noise

**Fixed.** Keepers take the noise out of the norm, from version 3002 on.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
With two trainers, a mean gradient at 0.95 of `clip_norm` was multiplied by 0.91 under `factored`, and by 0.47 under `factored-1of64`.

## Cause

Keepers measured the decoded mean, which has the noise in it.

## Fix

A block's expected squared error follows from its scale and its gains. A group's owner adds that up over its parts, and writes it into half of its sum's seed, so no message changes.
A keeper subtracts it, and the sum's own, from each shard's squared length (`Coded::noted_noise`).

The contributions' norms would not have done: under `factored` only what the factors leave gets noise.

## Tests

`the_codecs_noise_is_no_part_of_the_norm_that_is_clipped`, in `crates/protocol/src/tests/clipping.rs`, holds seven codecs to 3%. The test beside it shows the old arithmetic to be off by more than twice.

## Cost, and what is left

The norm is an estimate, which is less exact where a few blocks have nearly all of a gradient.

Under the `rot` codecs' shared rotation, equal gradients had equal errors, and the first form of the fix left `rot1-1` 7% off. With Muon and clipping each contribution now has a rotation of its own, which makes sums dearer.
Where every peer runs the optimizer, the norm still has those codecs' rounding noise, as the guide says.
