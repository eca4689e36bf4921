# HANG 2100: a run waits for voters who have quit in good order

**Open.** Nothing is saved, and a peer that starts does not train, until they are back.

**What a user can do.** Start those voters again, or run `swarmstep recover`.

## How it showed

In a run of three, one quits for good and the other two restart. No epoch is applied in the next 420 s, though two newcomers come as well. Any evening on which all but one or two of a small run leave ends the same way.

The lab's checker took this for [LIMIT 3](no-complete-fix.md#limit-3-too-many-voters-vanish-for-good-without-a-word), and printed "Passed", until [CHECK 2107](check-2107-stalls-passed.md). A review of the round's changes, by a model, found that.

## Cause

Three voters never become two, and the absent stay rather than leave fewer than four. A resignation counts only towards the handover that is made while the leaver is still there. [HANG 4](hang-04-voters-leave-in-a-long-epoch.md) says why a later one could fork the log.

## Fix

None has been tried. A peer could train without answering, and a voter that has resigned could be barred from voting until it has heard from those who stayed.

## Test

`two_of_three_go_on_after_a_restart_though_the_third_has_quit`, in `crates/lab/tests/stalls.rs`, is an expected failure. The checker's excuse is `voters_quit`.
