# LIMIT 12: voters who missed a forced recovery answer without what was saved

**Narrowed.** No round is confirmed while the absent voters could have been given a warrant, forced or not. A forced order can still be missed.

## How it showed

An independent check of clients' records played it. Three of seven voters were recovered with `--force`, saved epoch 50 and went off. The other four came back, and gave 26 as their first answer.

## Cause

A blocking set could confirm a round, though the absent voters were blocking too and so could have been given a warrant.

## Fix

The absent must not be blocking (`would_know`). So it takes a quorum in the round, unless the steward is among the signers. `recover` keeps its thresholds.

That costs availability. Six or seven of twelve who restart wait again, and so do 14 to 19 of 32. Among three voters, a peer that starts waits while the steward is away; with no steward, while any of them is.

## Tests

`a_first_answer_has_what_was_saved_under_a_warrant_that_everybody_in_reach_has_missed`, in `crates/protocol/tests/hostile/warrants.rs`, now gives the forced warrants too. The model is `confirmations_meet_every_warrant_even_a_forced_one`.

## What is left

[An order that leaves out a whole quorum](no-complete-fix.md#limit-12-voters-cannot-know-of-a-forced-recovery-that-they-have-missed), or the steward's side.

So is a forced warrant whose signers are back without their vote files. To count those as absent was tried. A wiped first peer among three voters then never answered again without a forced recovery, which failed `sole_server.rs`.
