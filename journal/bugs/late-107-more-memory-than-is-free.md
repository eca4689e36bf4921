# LATE 107: `train` took up to 5% more memory than was free

**Fixed.** The plan keeps a tenth to spare.

## How it showed

An independent test of the volunteer's commands found it. With 2.7 GB free it passed its check, and took 2.83 GB.

## Cause

The estimate had no margin.

## Fix

`room_for_batches` adds one.

## Tests

`test_memory_is_not_planned_to_the_last_byte`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

A machine that would just have done is refused. The need is still an estimate.
