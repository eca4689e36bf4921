# HANG 115: a paused trainer lost a month, or outstayed the run

**Fixed.** A trainer that waits looks at its peer four times a second.

## How it showed

An independent test of the volunteer's commands found it. One that met its cap while paused sat out the next month. Another stayed after the close.

## Cause

The pause looked only at its own reasons, and the wait for a month began when the error was caught.

## Fix

A pause, an outage and an evaluation end when the peer leaves or the run ends. The wait for a month goes by the folder's count.

## Tests

`test_a_paused_trainer_is_shown_truly_leaves_a_closed_run_and_does_not_wait_for_it_again`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

None.
