# HANG 25: a resignation for a full disk was never withdrawn

**Fixed.** A voter whose disk works again consents to vote, and the next anchor voids its resignation.

## How it showed

A tester of the fix for [HANG 4](hang-04-voters-leave-in-a-long-epoch.md) found it on real processes. One of nine voters had a full disk for 20 s. Half a minute later six others quit in good order.
Three stayed, but no handover was made, and nothing was saved again.

## Cause

A resignation holds until the next handover, or until its voter restarts. One of nine is under an eighth, so no handover came, and the sound voter did not count among those who stay.

## Fix

A voter that has resigned, is not leaving, and can write its votes sends its consent with each report. A consent names the newest anchor, so an old one counts for nothing.
The leader then counts that voter as one who stays (`Leader::has_resigned`), and proposes a handover even if it changes nobody. What voters accept is unchanged: a leader could always keep one who had resigned.

## Tests

`a_voter_whose_disk_was_full_for_a_while_counts_among_those_who_stay` in `crates/lab/tests/resignations.rs`, which failed without the fix. The six quit 39 s after the disk has room, and 3 s after.
From outside there is the case `once-full-voter-stays`.

## Cost

One more handover each time that a disk works again after 15 s or more. A voter that is leaving no longer tells of a new vote file; it does at its next start. No message changes.

## Attacks

A second tester had six of nine voters quit 0.3 to 10 s after the first peer's disk had room again, in four runs, and filled disks three times among four voters. Saving went on. A disk whose every write takes over 15 s was not tried.
