# LATE 1901: a short pass repeats a little more than the guide says

**Open.** It costs a few percent of a pass's compute. No row counts twice in an epoch.

**What a user can do.** Use more rows. With 200 targets and fewer faults, real peers had over 99%.

## How it showed

[The guide](../../docs/python.md#rows) says that 98% or more of a pass's rows are distinct, from 100 targets on. In `short-passes` of [the check from outside](../../outside/README.md), three plays of four missed that: 97.9%, 95.0% and 97.6% of the first 6,400 were distinct.
That case has exactly 100 targets and eight trainers, of whom some are killed, frozen or cut off every few seconds.

## Cause

Not traced. In the two records that were read, all repeats came in the pass's last eight epochs, so the next pass probably began while some rows were still leased to peers that had failed.

## Tests

`outside/bugs/open/late_1901_short_pass_repeats_rows.py` plays that case as an expected failure. It may pass, since a seed does not fix the peers' timing.

Two tests in `crates/protocol/tests/hostile/passes.rs` are expected failures too, with their limits and seeds as they were. Since the last changes to the round, one has 97.99% of a second pass distinct,
and in the other trainers fetch 1.26 times the shards, where 1.25 is the limit. Which change did that was not traced.
