# WRONG 541: a forced order puts in force an amendment that was never pasted

**Fixed.** Where the command cannot know whether the answer was pasted, it orders nothing until it is told.

## How it showed

An independent test of the fix for WRONG 231 found it. `--lr 64` was signed offline, and its answer never pasted. After an offline `recover --force` the run stepped at 64.

## Cause

Since [that fix](wrong-231-order-puts-amendments-out-of-force.md) an order brings all that the key has signed. With no quorum, an amendment that was never delivered looks like one that only the absent voters had.

## Fix

The key's folder tells what a command has sent from what `sign` has only printed. Each request shows that the swarm had the list before it, so only the last answer is in doubt.
A warrant, and an order among most of the voters, leave that out: those peers would have it if it had been confirmed. If many are away and no peer in reach has it, the order is refused until `--pasted yes` or `--pasted no` is given.

`amend` had the same mistake: with the key's own folder, any other change took the unpasted one along. It now refuses as `sign` does, and `--force` gives that one up.

## Tests

In `crates/cli/tests/organiser/amendments.rs`: `an_order_leaves_out_the_amendment_that_was_never_pasted_and_no_other`, `an_order_brings_an_amendment_that_may_have_been_pasted_only_if_it_is_told_to` and
`another_change_does_not_take_along_an_amendment_that_was_never_pasted`. The finder's script (`outside/bugs/open/wrong_541_order_brings_an_amendment_that_was_never_pasted.py` at c82c81d5) now answers the refusal.

## Cost

With the key offline the refusal comes after the signature, so it costs a second trip unless `--pasted` was given at once. An order's answer can be twice as long.
In a folder of an earlier release, all that `sign` has signed since the last `amend` with that folder counts as one answer.
