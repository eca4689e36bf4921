# WRONG 148: one absence of the first peer erases all earlier credit

**Fixed.** Seals that lead to a floor count across a gap of any length.

## How it showed

An independent test of the organiser's tools found it. Ada had 992 samples. The first peer was off while the others restarted 17 times, and she then had 0.

## Cause

Only the lineage linked seals across a gap, and it remembers 16 rosters.

## Fix

Every later history descends from a floor unless an order has undone it. The folder's seals and handovers name floors, and it has the orders. `credit` tells unknown seals from missing ones.

## Tests

`an_audit_refuses_a_changed_chain_and_reports_a_torn_or_thinned_one` in crates/cli/tests/faults/audit.rs.

## What is left

The few seals between the last known floor and such a gap stay unknown, and are not counted. Nothing in the folder says whether the run kept them.
