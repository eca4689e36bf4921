# LOST 15: where every holder's sync is slower than an epoch, backed epochs are on no disk

**Open.** A blackout then loses more than one backed epoch. Nothing saved is lost.

## How it showed

Five simulated peers close an epoch in a second and a half. Their marks and votes are quick, and each state and update is made to take long to sync.
The table has the most backed updates that were on no disk at one time. It counts writes: no blackout was played.

| a sync takes | dialable peers | if every sync holds seals back | if only its first 10 s do ([HANG 21](hang-21-hung-mark-stops-the-host.md)) |
| --- | --- | --- | --- |
| 2 s | 2 | 1 | 1 |
| 8 s | 2 or 5 | 2 | 2 |
| 15 s | 5 | 4 | 18 |
| 15 s | 2 | 5 | 15 |
| 40 s | 2 | 17 | 58 |

Now a sync holds them back for twice as long as the last took, or 10 s. At 15 s and five dialable peers that leaves 10 as the disks slow down, and at most 5 after the first minute.
With marks and votes as slow as the rest, at 15 s, it was none.

## Cause

An anchor's head is backed without waiting for any disk to have its update. Only the hold for stragglers keeps holders in step, and one that is merely syncing gets just seconds of that.

## What is left

Voters could refuse a head until a holder has synced the update before it. That changes the anchors' rules, and was not tried. Go by `saved` for what must last.
The expected failure is `at_most_one_backed_update_is_on_no_disk_though_every_sync_is_slow`, in `crates/protocol/tests/hostile/known_issues.rs`.
