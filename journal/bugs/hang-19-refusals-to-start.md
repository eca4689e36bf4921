# HANG 19: a peer does not start on a full disk, or with an unreadable file that it could do without

**Fixed.** It starts, warns, and serves what it holds.

## How it showed

The review of b89677d found it.
On a full disk `join` ended with "cannot serve the dashboard". An error in reading one copy of the mark, or `seals.log`, refused every start.

## Cause

Each failure to write `status.port` or the limits, or to read those two files, was fatal.

## Fix

Those are warnings. One intact copy of the mark is enough, since no epoch is told before both have it. Without its log a peer logs no
seals until its next start. The log is left as it is.

## Tests

`a_helper_starts_on_a_full_disk` and `a_helper_starts_although_a_file_that_it_can_do_without_is_unreadable`
(`crates/cli/tests/volunteer/disks.rs`). Both failed before.

A tester of the clients found at 0c8a5b6 that a Python peer still raised if it could not write down a new cap or `history_bytes`. It now warns as `join` does:
`test_limits_that_cannot_be_written_down_are_only_a_warning` failed before.

## Cost

`swarmstep status` does not find a peer that started on a full disk [until that has room](wrong-30-status-misses-a-running-peer.md), and shows what its folder last had. The peer says so.

## Attacks

The first reproduction passes. "No epoch is told before both have it" had a hole. After a crash between the two copies, a start on a full disk could not bring
the older one up, as that took a new file, and the peer could then tell the newer one's epoch. The copy is now overwritten in place:
`a_copy_of_the_mark_that_a_crash_left_behind_is_brought_up_though_no_new_file_can_be_made` (`crates/node/src/disk/tests/mod.rs`), which failed before.
