# WRONG 135: Python went by the first charter's `clip_norm`

**Fixed.** Found by an independent test.

## How it showed

After `amend --no-clipping`, a loop that clipped at the old limit was not warned that nothing clips. After the reverse, the warning was false.

## Cause

The limit was read once, from the first charter.

## Fix

Each turn has the limit that is in force. `run` still describes the start, as it says.

## Tests

`test_a_loop_that_clips_is_warned_once_the_run_has_ceased_to` in `python/tests/test_users_parts.py`.
