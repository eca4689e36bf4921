# WRONG 251: late buffers and extra state differed between peers unsaid

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

With a buffer that began as `None`, the volunteer's model had a loss of 0.004, and the export 86.

## Cause

Only the buffers that had values at the start were watched, and extra state never was.

## Fix

A persistent buffer that gets its values after joining is refused. An unsaved one that is registered late, and a tensor of extra state that changes, bring the usual warning.

## Tests

`python/tests/test_buffers.py`, `test_a_buffer_that_begins_as_none_is_refused_once_it_has_values` and the next.

## Cost, and what is left

Extra state that is not one tensor is neither shared nor watched.
