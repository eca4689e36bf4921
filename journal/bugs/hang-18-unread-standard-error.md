# HANG 18: standard error that nobody reads freezes the peer

**Fixed.** One thread writes standard error, and nobody waits for it for more than two seconds.

## How it showed

The review of b89677d found it.
With a full pipe, or after Ctrl-S, the disk's thread blocked in its next warning. The peer looked alive, stored nothing, and had not
left 30 s after SIGTERM.

## Cause

Each thread wrote its own lines, under one lock, and leaving waited for the thread that draws the bar.

## Fix

`crates/watch/src/stderr.rs`. A line is queued, and its sender waits for it only while somebody reads. So lines stay in order, and the
last is out before the process ends. Beyond 1,024 waiting lines the rest are dropped.

## Tests

`crates/cli/tests/volunteer/unread.rs`, which failed before.

## Cost

One more thread. The thread that first meets the blocked stream loses two seconds, and so may leaving.

## Attacks

The first reproduction passes. A search of the node, the bar, `join` and the Python module found no other line that is printed directly.
