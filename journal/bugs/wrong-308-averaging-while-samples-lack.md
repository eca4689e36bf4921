# WRONG 308: a peer says `averaging` for as long as its round lacks samples

**Fixed.** A peer is shown as `helping` or `training` while its round only waits for samples.

## How it showed

A test of a paused trainer waited four minutes in CI for the phase `helping`. The run's only trainer had been paused. In 11 of 24 repeats its phase
was still `averaging` several seconds later.

## Cause

As read: a peer is averaging from the moment at which it begins to send its sum until the round has a draft (`is_doing`, in `round/mod.rs`). If the
samples stop in between, no draft comes.

## Fix

`averaging` needs something to send or fetch, or a round that is closing. The lab's faults that wait for a peer to average still fire when they did.

## Tests

`nobody_is_averaging_while_a_round_that_has_some_samples_waits_for_more`, in `crates/protocol/tests/hostile/idle_trainers.rs`. The paused trainer's test in `test_volunteers_limits.py` again accepts only `helping`.
