# WRONG 30: after a start on a full disk, `status` called the peer "not running" for good

**Fixed.** It finds the peer within a second of the disk having room.

## How it showed

A tester who held clients' records against the promises found it at 0c8a5b6, three times of three. Two minutes after the disk had been freed, `status` still said "not running", with an old `saved`, while the peer trained and voted.

## Cause

The peer leaves the port of its status in `status.port`. Since [HANG 19](hang-19-refusals-to-start.md) it starts though it cannot write that file, and it never tried again.

## Fix

It tries every second until it succeeds (`crates/watch/src/folder.rs`).

## Tests

`status_finds_a_peer_that_could_not_write_down_its_port_at_its_start`, in `crates/cli/tests/organiser/files.rs`, failed before. A second tester tried it on a real full disk: `status` found the peer within 2 s of there being room.

## Cost

A thread, until the file is written. Until then the peer cannot be asked, and `status` shows it like any that does not answer: as not running, with what its folder last had. The peer warns of that.
