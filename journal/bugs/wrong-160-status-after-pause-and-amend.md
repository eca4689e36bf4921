# WRONG 160: `status` had the wrong phase, target and advice

**Fixed.** A paused trainer is "helping", and the target is the one in force.

## How it showed

An independent test of the volunteer's commands found it. A paused trainer was "training", and was told to use smaller batches. An amended target was not shown.

## Cause

The node was not told of a pause, and took the target from the first charter.

## Fix

The loop tells the node when it rests, and those epochs bring no warning. The target follows the tip.

## Tests

`test_a_paused_trainer_is_shown_truly_leaves_a_closed_run_and_does_not_wait_for_it_again`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

31daad28 begins its charts anew in a folder whose history has an amended target.
