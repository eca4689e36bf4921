# LATE 2109: after a blackout, peers downloaded an older state than their own disks had

**Fixed.** It cost traffic and time, and no epoch.

## How it showed

The real `a_restart_costs_no_download_where_every_peer_keeps_a_journal` failed on a machine with a load of 140. We played its scenario on one busy core.
Two peers were an epoch behind at the blackout, and read their journals in 3 s, where the other five needed 13. Those five began to download at once, and the median peer sent 36 MB where the test allows 11.

## Cause

A peer that is reading its journal puts off a download only if its tip descends from the journal's end. But the first to speak after a blackout are those with the shortest journals, so the tip can be *behind* that end.

## Fix

It also waits for its disk if the journal's end descends from the tip (`peer/missed_seals.rs`). A disk that hangs ends the wait, as before.

## Test

`a_peer_that_is_reading_its_journal_does_not_download_an_older_state`, in `crates/lab/tests/restarts.rs`.

That real test can still fail on a starved machine, by [CHECK 2110](check-2110-real-faults-go-by-the-clock.md).
