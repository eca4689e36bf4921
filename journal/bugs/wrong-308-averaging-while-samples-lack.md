# WRONG 308: a peer says `averaging` for as long as its round lacks samples

**Open.** No fix has been tried.

## How it showed

A test of a paused trainer waited four minutes in CI for the phase `helping`. The run's only trainer had been paused. In 11 of 24 repeats its phase
was still `averaging` several seconds later.

## Cause

As read: a peer is averaging from the moment at which it begins to send its sum until the round has a draft (`is_doing`, in `round/mod.rs`). If the
samples stop in between, no draft comes.

## Tests

**No test reproduces it.** `test_volunteers_limits.py` accepts either phase.

## What is left

Show `helping` or `training` once the peer has nothing left to send, and write a test that stops the samples at that moment.
