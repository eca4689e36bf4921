# LATE 106: an evaluation held `pause` up, and kept samples from counting

**Fixed.** An evaluation pauses between its batches, and takes about half of the epochs at most.

## How it showed

An independent test of the volunteer's commands found it. A trainer computed for a minute after `pause`. A slow one did nothing but evaluate.

## Cause

It was one call, and the next was due by the epoch at which it had begun.

## Fix

It looks at the pause before each batch. The next one waits for as many epochs as the last one took.

## Tests

`test_an_evaluation_can_be_called_off_and_a_slow_one_leaves_time_to_train`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

A slow evaluator reports more rarely.
