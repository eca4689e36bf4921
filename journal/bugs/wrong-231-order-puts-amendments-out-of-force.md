# WRONG 231: a forced recovery puts confirmed amendments out of force

**Narrowed.** An order goes beyond the epoch at which the key's folder saw them confirmed.

## How it showed

A second independent test of the organiser's tools found it. `--lr 0.125` was confirmed at epoch 87. An order for peers that had been off since epoch 10 said that amendments stay in force, and the run stepped at 1.

## Cause

The list was delivered, but waited for epoch 87 again. The order knew only the epochs of the peers in reach.

## Fix

`amend` notes each anchored seal's list and epoch in `amendments-confirmed`. An order's `reached` is at least that epoch.
That alone did nothing, since only peers' marks made a run skip. A proposer now also skips to any amendment that the order had reached.

## Tests

`a_rollback_keeps_in_force_what_had_begun_and_delivers_nothing_that_was_only_signed` in crates/cli/tests/organiser/amendments.rs.

## What is left

An offline key's folder sees no seal, and the command says to check the list. A change that was set for a later epoch waits for that again, unless `amend` has been run since it began.

An independent test of this fix showed it with a rate that was confirmed ahead by `--from`, and with one that 31daad28 had confirmed. `recover --force` still says that amendments stay in force.
Its script in `outside/bugs/open` is expected to fail.
