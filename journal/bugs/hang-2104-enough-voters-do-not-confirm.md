# HANG 2104: a peer that starts waits, though enough voters are there to say what is saved

**Open.** It does not train until a quorum is back.

**What a user can do.** Start the absent voters again, or run `swarmstep recover`.

## How it showed

Two of five voters are switched off a second apart. Two of the others restart later, beside a first peer that stays on, and never train again. Saving must stop there. But the three meet every quorum with one to spare, so they know all that is saved.

The lab's checker took this for [LIMIT 3](no-complete-fix.md#limit-3-too-many-voters-vanish-for-good-without-a-word), and printed "Passed", until [CHECK 2107](check-2107-stalls-passed.md). A review of the round's changes, by a model, found that.

## Cause

Short of a quorum, a first answer is confirmed only by a steward that is pinned or is one of three. The absent could have been given a forced warrant ([WRONG 307](wrong-307-missed-forced-warrant.md)).
That proves no need to wait, since a forced order can leave out any number of voters.

## Fix

None has been tried. Any voters who meet every quorum with one to spare could confirm, or the peer could train without answering.

## Test

`three_of_five_voters_let_those_who_restart_train`, in `crates/lab/tests/stalls.rs`, is an expected failure. The checker's excuse is `enough_to_confirm`.
