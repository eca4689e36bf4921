# HANG 116: a start after the close waited for ever

**Fixed.** A peer notes in its folder that it has seen the run closed.

## How it showed

An independent test of the volunteer's commands found it. `train`, which a service runs at each boot, waited for a quorum and advised `recover`.

## Cause

After a start a peer believes no state until a quorum confirms it, and the voters had left.

## Fix

With the file `run-closed`, `train` says that the run is over, and ends. `join` does so as soon as it would have to wait, and a Python loop then gets `RunEndedError`.

## Tests

`test_a_paused_trainer_is_shown_truly_leaves_a_closed_run_and_does_not_wait_for_it_again`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

A peer that was away at the close, or saw it under 31daad28, has no such note and still waits.
