# LATE 304: beside a large state, an aborted round drops the gradients for the next epoch

**Fixed.** What was computed ahead is kept.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
With a state of 512 MB, two of three deciders were killed. About half of the batches that the survivors had computed ahead were dropped. With a state of 8 MB none was.

## Cause

The new round has no forecast for a moment, so a top-up begins, and there is room for only one accumulator (`training/mod.rs`).

## Fix

A round with no forecast begins no top-up that would displace that accumulator, for as long as a forecast may take. If a top-up is needed after all, the accumulator is encoded first, waits on the disk,
and is offered when its epoch opens.

## Tests

`beside_a_large_state_what_was_computed_ahead_outlasts_an_aborted_round_and_its_top_ups`, in `crates/protocol/src/tests/training.rs`.

## Cost

Such a contribution is cut early, so the next epoch may need a top-up too.
