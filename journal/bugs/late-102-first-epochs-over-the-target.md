# LATE 102: the first epochs can be half over the target

**Fixed.** The contribution that is not needed is left out.

## How it showed

An independent test of the connectors found it at 31daad28.
With a target of 24, a quick trainer's first two epochs had 36 samples, where 30 are allowed.

## Cause

An epoch may be over by one batch for each peer, and the group's leader took a batch's size from the peer's pace. In a run with rows, a peer that has cut three contributions forecasts its whole next one as one batch.

## Fix

A leader allows no extra batch to a peer that has offered three contributions or more.

## Tests

`a_third_contribution_that_is_not_needed_is_left_out_in_a_run_with_rows`, in `crates/protocol/tests/hostile/overshoot.rs`.
