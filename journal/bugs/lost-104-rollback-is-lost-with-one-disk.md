# LOST 104: a rollback that is "In effect" is lost with one disk

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

With one of five voters online, a plain `rollback` said "In effect". That peer came back empty, and the run went on from the undone training.

## Cause

`rollback` took no account of absent voters, and one voter's anchor counted as the effect.

## Fix

Without `--force` it needs the voters that `recover` needs, or a quorum, and three peers in reach or both voters of two. It never names one voter. A forced order with one voter does not say "In effect", and says why.

## Test

`a_rollback_by_one_voter_takes_force_and_keeps_a_copy_from_which_an_emptied_peer_goes_on`, in `crates/cli/tests/organiser/orders.rs`.

## Cost, and what is left

If the only voter of a forced order loses its disk, the organiser must give the order again. `recover` and `amend` refuse meanwhile, since no peer has it.
