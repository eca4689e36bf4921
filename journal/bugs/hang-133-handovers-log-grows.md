# HANG 133: with no free inode, `handovers.log` grows every second

**Fixed.** A handover is written once, however often the vote file fails.

## How it showed

An independent test of the disks found it at 31daad28.
One handover was written 44 times in 80 s, which is 110 MB a day.

## Cause

The log's end moves on although the vote file then fails, and each retry has the same handovers (`crates/node/src/disk/votes.rs`).

## Fix

The writer remembers what it has appended since the last vote file, and leaves that out. To move the end back instead could cut off handovers that a vote file with a failed sync needs.

## Tests

`a_handover_is_written_once_however_often_its_vote_file_fails`, in `crates/node/src/disk/tests/votes.rs`.

## Cost

None.
