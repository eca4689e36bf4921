# LATE 103: the changelog's step averages only buffers with BatchNorm's names

**Fixed.**

## How it showed

An independent test of the organiser's tools found it. In a new run from the export of an older one, `moving_mean` stayed at its first value. Trainers did get a warning.

## Cause

An older run lists all its buffers as fixed, among its frozen parameters, and `init` knows statistics only by their names.

## Fix

Nothing in such a file tells a buffer from a frozen parameter, and `init` took it for the second. Now it refuses, unless the run's file has `averaged` or `unshared_buffers`, or names all such tensors under `frozen`.
An export of a run whose charter names its version says that it has no buffers to average, and is not asked about. Those that earlier releases wrote are, if they fix a tensor and average none.

## Tests

`init_does_not_guess_whether_what_an_old_export_fixes_is_a_buffer`, in `crates/cli/tests/organiser/old_folders.rs`, failed before. It uses an export that b89677d wrote.
