# HOLE 11: a member may lie within the limits

**Open.** A false gradient, sample count or sum is applied if its size is plausible.
In [an open run](../two-tiers.md) a stranger sums nothing and has a ration of samples, but its gradient is still not checked.

## How it showed

The review of b89677d found it.
[The threat model](../../docs/threat-model.md#what-is-not) has always admitted it. An owner that signs 0.5 for a true mean of 3 has that applied by every honest peer.

## Cause

Nobody computes a gradient or a sum a second time. Only sizes are checked, and who signed.

## Fix

Not tried. Sums are linear, so signed random projections of the parts could expose a false one. A false gradient or count can be found only by computing the batch again,
which takes its data, the same bits on other hardware, and as much work as the training. Spot checks would deter a liar, and not stop one.

## Tests

`an_owners_false_sum_within_the_limit_is_never_applied`, in `crates/protocol/tests/hostile/known_issues.rs`.

## Cost

None, as nothing was changed.

## What is left

A hostile or faulty member can steer or spoil the model, and no peer notices. Invite only people whom you trust, set `gradient_limit` tightly, and watch the loss on data of your own.
Revoke the member, and roll back.
