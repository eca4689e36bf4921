# HANG 132: a hung disk makes a peer's memory grow

**Fixed.** Waiting writes are merged as they are submitted.

## How it showed

An independent test of the disks found it at 31daad28.
A helper whose disk hung grew by 4.6 MB a minute.

## Cause

Waiting writes are merged only by the thread that hangs (`crates/node/src/driver/worker.rs`).

## Fix

The queue has a lock that is never held during the work. Only the newest history and list of addresses wait.

## Tests

`tasks_are_merged_and_freed_while_the_thread_hangs`, in that file.

## What is left

Each epoch's seal still waits, since `audit` and `credit` could not get it again.
