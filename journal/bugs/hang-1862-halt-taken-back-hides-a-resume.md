# HANG 1862: in version 3000, a halt that was taken back hid an earlier resume

**Fixed.**

## How it showed

In storm 110006284 the organiser paused the run from epoch 5, and resumed it from 6. It then ended the run from 6, and took that back. A recovery went back to epoch 1. The run skipped to its pause, and stayed there.

## Cause

A halted run skips to the epoch of its last resume, unless a later halt overrules that. Version 3000 takes a halt back by a resume for the same epoch. Such a resume was left out of that search, but its halt still counted.

## Fix

Both are left out.

## Test

`a_run_of_version_3000_resumes_though_a_later_halt_was_taken_back`, in `crates/lab/tests/known_issues.rs`.
