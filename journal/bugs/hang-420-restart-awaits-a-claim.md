# HANG 420: a first peer that restarts among fewer than three voters waits for a person

**Open.** It is the price of the fix for [LOST 7](lost-07-old-disks-vote.md#one-snapshot).

## How it showed

An independent review of the changed tests found one that asserted this as if it were wanted. Five friends keep their own hours, and the first peer reboots each night. They train, and nothing is saved.
Nor is a loop told `backed` or `ended`.

## Cause

The only voter, or the steward of two, has the same disk and gets the same messages after a restart as after going back to a snapshot. In the second case others may have saved since. So it waits for `claim`.

## Tests

`five_friends_save_though_the_peer_that_stays_on_reboots_each_night`, in `crates/lab/tests/nights.rs`, is expected to fail.

## What is left

After a reboot nothing can tell the two cases apart. A restart of the process alone [is now told from a snapshot](../restart-token.md).
