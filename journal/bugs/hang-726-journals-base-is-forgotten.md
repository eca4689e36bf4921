# HANG 726: a journal no longer counted after sixteen view changes

**Fixed.**

## How it showed

An independent check of a record of real peers suspected it from the code, and a unit test confirmed it. It was not seen on real peers.
Once a holder's last stored state was over 16 view changes old, and was not the floor, the holder reported nothing as synced. No later epoch could be backed on its word until it stored another state. Nor did retention know that the journal needed that state.

## Cause

A base counted only while the tip's lineage had its branch.

## Fix

It also counts if an update that follows from it by hashes is in the tip's history.

## Tests

`a_journal_counts_and_its_base_stays_after_more_view_changes_than_a_lineage_remembers`, in `crates/protocol/src/storage/tests.rs`.

## Cost

The journal is walked for each stored state that the lineage does not have. That was not measured.
