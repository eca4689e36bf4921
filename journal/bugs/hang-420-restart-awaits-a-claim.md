# HANG 420: a first peer that restarts among fewer than three voters waits for a person

**Fixed.** It was the price of the first fix for [LOST 7](lost-07-old-disks-vote.md#one-snapshot).

## How it showed

An independent review of the changed tests found one that asserted this as if it were wanted. Five friends keep their own hours, and the first peer reboots each night. They train, and nothing is saved.
Nor is a loop told `backed` or `ended`.

## Cause

The only voter, or the steward of two, has the same disk and gets the same messages after a restart as after going back to a snapshot. In the second case others may have saved since. So it waits for `claim`.

## Fix

A restart with no reboot [needs no claim](../restart-token.md). And from version 3003 the voters of a run that has had three [never become fewer](../the-pin.md), so no reboot needs one.

## Test

`five_friends_lose_only_the_morning_and_save_if_the_peer_that_stays_on_reboots_each_night`, in `crates/lab/tests/nights.rs`.

## What is left

A run that has never had three voters, or that the organiser has left with fewer, waits for `claim` after a reboot. Nothing can tell that reboot from a snapshot, so this is a limit.
