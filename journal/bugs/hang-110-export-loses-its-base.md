# HANG 110: the export of a run with a frozen base makes a run that nobody can join

**Fixed.** Every export has the base's record.

## How it showed

An independent test of the organiser's tools found it. `init` took such an export, and the organiser's own model was then refused.

## Cause

The record is a tensor that no `state_dict` has, so an export left it out unless it had the optimizer's state.

## Fix

It is in the metadata, from which `init` restores it. A file from `--adapter` that leaves out any other tensor says so, and `init` refuses it.

## Tests

`every_export_of_a_run_with_a_frozen_base_begins_a_run_with_that_base` in crates/organiser/tests/recipe.rs.

## What is left

A file that 31daad28 exported lacks the record. Export it again.
