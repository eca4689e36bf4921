# HANG 131: `join` does not end on a hung disk

**Fixed.** It waits a second at most for that file.

## How it showed

An independent test of the disks found it at 31daad28.
`join` said that it had left, and still ran 40 s after SIGTERM. A second signal ended it.

## Cause

It removes `status.port` on the main thread, after its time limit has been kept.

## Fix

Another thread removes the file, in the Python package too. `join` also catches signals only after its main thread's last write, so until then one ends it at once.

## Tests

`join_ends_though_it_cannot_clear_its_port_from_a_disk_that_hangs`, in `crates/cli/tests/organiser/files.rs`.
