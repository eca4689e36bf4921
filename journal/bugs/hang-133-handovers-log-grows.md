# HANG 133: with no free inode, `handovers.log` grows every second

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
One handover was written 44 times in 80 s, which is 110 MB a day.

## Cause

The log's end moves on although the vote file then fails, and each retry has the same handovers (`crates/node/src/disk/votes.rs`).

## Tests

[Its script](../../outside/bugs/open/hang_133_handovers_log_grows_every_second.py) is expected to fail.

## What is left

Move the end only once the vote file is written.
