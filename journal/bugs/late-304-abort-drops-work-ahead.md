# LATE 304: beside a large state, an aborted round drops the gradients for the next epoch

**Open.** No fix has been tried.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
With a state of 512 MB, two of three deciders were killed. About half of the batches that the survivors had computed ahead were dropped. With a state of 8 MB none was.

## Cause

The new round has no forecast for a moment, so a top-up begins, and there is room for only one accumulator (`training/mod.rs`).

## Tests

[Its script](../../outside/bugs/open/late_304_aborted_round_drops_gradients_beside_a_large_state.py) is expected to fail.

## What is left

Begin no unasked top-up while there is an accumulator for the next epoch.
