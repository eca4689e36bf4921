# HANG 131: `join` does not end on a hung disk

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
`join` said that it had left, and still ran 40 s after SIGTERM. A second signal ended it.

## Cause

It removes `status.port` on the main thread, after its time limit has been kept.

## Tests

[Its script](../../outside/bugs/open/hang_131_join_never_ends_on_a_hung_disk.py) is expected to fail.

## What is left

End the process from a timer that the signal starts.
