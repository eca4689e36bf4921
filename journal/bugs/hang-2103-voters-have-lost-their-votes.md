# HANG 2103: a quorum is online and saves nothing, since some have lost their votes

**Open.** It lasts until the organiser helps.

**What a user can do.** Run `swarmstep recover`.

## How it showed

Three of four voters come back on wiped disks, beside a first peer that never stopped. All four are online for 400 s, and nothing is saved. Emptied folders and old disks do the same.

The lab's checker took this for [LIMIT 3](no-complete-fix.md#limit-3-too-many-voters-vanish-for-good-without-a-word), and printed "Passed", until [CHECK 2107](check-2107-stalls-passed.md). A review of the round's changes, by a model, found that.

## Cause

A voter that has lost its vote file counts only if all sign, and only while such voters are neither a quorum nor blocking. One that has lost its key does not count at all. [HANG 1900](hang-1900-steward-from-a-backup.md) is the case of the steward.

## Fix

None has been tried. A steward that has had a quorum since its start knows all that was decided, and could certify that ([HANG 1760](hang-1760-four-storms-in-tiny-swarms.md)).

## Test

`four_voters_go_on_when_three_are_back_on_wiped_disks`, in `crates/lab/tests/stalls.rs`, is an expected failure. The checker's excuse is `votes_lost`.
