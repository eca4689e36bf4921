# HANG 124: `recover` says that a stuck swarm needs nothing

**Fixed.** Found by an independent test of the saved history.

## How it showed

The steward restarted with a warrant of its own unused. Two of four voters waited for good, and `recover` said that the run would go on by itself.

## Cause

`recover` counted that warrant, under which a restarted steward does not vote.

## Fix

It counts only a quorum and the organiser's warrants.

## Test

`recover_does_not_count_on_the_warrant_of_a_steward_that_may_have_restarted`, in `crates/protocol/src/client/visitor/warrants.rs`.

## Cost, and what is left

Two of four have no signer to spare, so `recover` now asks for `--force` there, and a timer does not end the wait. That is the price of [LOST 7](lost-07-old-disks-vote.md): a restarted steward may be a snapshot. [The pin](../the-pin.md#what-cannot-be-had) does not change that.
