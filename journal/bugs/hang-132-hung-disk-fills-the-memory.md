# HANG 132: a hung disk makes a peer's memory grow

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
A helper whose disk hung grew by 4.6 MB a minute.

## Cause

Waiting writes are merged only by the thread that hangs (`crates/node/src/driver/worker.rs`).

## Tests

[Its script](../../outside/bugs/open/hang_132_hung_disk_fills_the_memory.py) is expected to fail.

## What is left

Merge them as they are submitted.
