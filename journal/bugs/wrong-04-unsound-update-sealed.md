# WRONG 4: deciders sealed an owner's sum of 1e30, and an owner's NaN stopped the run

**Fixed.** No decider votes for an update that is over the limit or not finite, and the owner that made it is replaced.

## How it showed

The review of b89677d found it.
A second-round owner signed 1e30 where the limit was 1,000, and every peer applied it. With NaN the step failed, nobody was
blamed, and no epoch closed in ten minutes.

## Cause

Nothing looked at the values of an update's chunks. A part of a group's sum was held only to the limit of the largest group
that there could be, 768 times the target.

## Fix

`Charter::peak_limit` gives each stage a limit that follows from the one before, so an unsound chunk is its maker's fault.
A decider rehearses only a sound update. The swarm's host bars the owners of unsound chunks. A group's sum is named by
its samples too, so second-round owners hold it to its true count, and no honest owner is blamed for a false group sum.

## Tests

`crates/protocol/tests/hostile/owners.rs`: `an_owner_whose_chunks_of_the_update_are_unsound_is_replaced`, and `an_owner_whose_chunks_of_a_groups_sum_…`.

## Cost

The second round's set has another id, so older seals do not verify. The limit allows for each encoding's `peak_slack`: 3% over
`gradient_limit` in `f32`, 9% in `bf16` and `int8`, and 64 times for each of the three stages with a rotating codec, whose peaks are only
estimates. A lie within that is HOLE 11. The [cost of all the changes to rounds](hang-02-owner-never-sums.md#cost) was measured together.

## Attacks

Sums that were not finite or were over the limit, in either round, at one to three of four owners, were never adopted, and epochs closed. An owner that spoils every
sum of its group costs up to some 35 s for each epoch.

By reading only: whether a sum of sound chunks can be unsound in any codec, which would get an honest owner barred, and whether a false count can loosen a limit. Neither can.
With a rotating codec an owner of the update may so sign 64³ times `gradient_limit`, and the limit does little more than keep the update finite.
