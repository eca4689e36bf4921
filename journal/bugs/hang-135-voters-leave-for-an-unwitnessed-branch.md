# HANG 135: the dialable voters keep leaving for a branch that has no witness in reach

**Fixed.** The cause has a unit test. The stall itself has not shown since 31daad28.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
In seed 196000444, all four dialable peers slept for 35 s, and the others each trained alone. No anchor then came for 229 s, and for 358 s in one of 20 other seeds of that scenario. It has shown only in the simulator.

## Cause

`shuns` counts a voter that is still at an ancestor of every branch as a witness, and `admits` does not (`replica/origin.rs`). A refusal is forgotten at each new seal.

## Fix

`shuns` counts no witness whose state is in the voter's own history. It used to know only those that the voter had passed in this life. A refusal is still remembered by seal, and not by branch.

## Tests

`a_voter_that_is_still_where_two_branches_have_yet_to_part_draws_nobody_to_either`, in `crates/protocol/src/replica/tests.rs`, failed before. The seed shows the stall only at 31daad28, so it was not played again.

## Cost

None.
