# LATE 103: the changelog's step averages only buffers with BatchNorm's names

**Narrowed.** The step now says to list the other buffers under `averaged`.

**What a user can do.** List the other buffers under `averaged`.

## How it showed

An independent test of the organiser's tools found it. In a new run from the export of an older one, `moving_mean` stayed at its first value. Trainers did get a warning.

## Cause

An older run lists all its buffers as fixed, among its frozen parameters, and `init` knows statistics only by their names.

## Fix

Only the step has changed. Nothing in such a file tells a buffer from a frozen parameter, so `init` would have to guess.

## Tests

**No test reproduces it.** That takes an export of 5a969e5 with such a buffer, and the stored ones have none.

## What is left

An organiser who leaves `averaged` out learns of it only from the trainers' warning.
