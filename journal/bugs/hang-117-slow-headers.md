# HANG 117: slow headers escaped the deadline

**Fixed.** One deadline covers the whole request.

## How it showed

An independent test of the volunteer's commands found it. After 100 s the second source had not been asked.

## Cause

The deadline was checked only in the body.

## Fix

The download has a thread of its own, for which the trainer waits only so long.

## Tests

`test_a_server_whose_headers_never_end_is_given_up`, in `python/tests/test_shards.py`.

## Cost, and what is left

Such a server keeps a thread and a socket for as long as it drips.
