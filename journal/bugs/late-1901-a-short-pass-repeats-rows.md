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

Two tests in `crates/protocol/tests/hostile/passes.rs` failed at ed69aff3: one had 97.99% of a second pass distinct, and in the other trainers fetched 1.26 times the shards, where 1.25 is the limit.
Version 3004 draws other lots, and both pass again with their first limits and seeds. **Nothing was mended,** and the first has only 98.11%, so any change to the round may tip them.

No fix was built. These come from reading:

- A pass opens while each member still has four or five epochs of the old one. Those that freeze then keep their rows, since their paces fall slowly. Dealing them out sooner changes the seals' leases, whose terms have no room for a version.
- A loader that draws further ahead than its reserve jumps to a random row of another's, which costs a shard. It could go to the lease that the next seal will give it.
