# WRONG 140: `batches_dropped` misses what a cut costs

**Open.** No fix has been tried.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
After cuts of 9 s, four peers had 113, 100, 95 and 168 batches in no seal, and were told 80, 72, 62 and 102.

## Cause

A peer takes its offers to have counted in an epoch that it jumped over (`training/drops.rs`).

## Tests

[Its script](../../outside/bugs/open/wrong_140_batches_dropped_misses_those_lost_in_a_cut.py) is expected to fail.

## What is left

Look the offer up in that epoch's seal, which the peer's chain usually has.
