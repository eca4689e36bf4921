# WRONG 307: voters who missed a forced recovery answer without what was saved

**A limit.** No round is confirmed while the absent voters could have been given a warrant, forced or not. What is left is part of [LIMIT 12](no-complete-fix.md#limit-12-voters-cannot-know-of-a-forced-recovery-that-they-have-missed).

## How it showed

An independent check of clients' records played it. Three of seven voters were recovered with `--force`, saved epoch 50 and went off. The other four came back, and gave 26 as their first answer.

## Cause

A blocking set could confirm a round, though the absent voters were blocking too and so could have been given a warrant.

## Fix

Besides all that a confirmation took before, the absent must not be blocking (`miss_nothing`). So it takes a quorum in the round, unless the steward is among the signers. `recover` keeps its thresholds.
Among four or more, a voter that has lost its vote file counts as absent.

A first form of this fix, 32e9a81e, dropped the older demand of a majority and counted all who had lost their files as present. Two of five could then have confirmed, which they could not before.

## Tests

`a_first_answer_has_what_was_saved_under_a_warrant_that_everybody_in_reach_has_missed`, in `crates/protocol/tests/hostile/warrants.rs`, now gives the forced warrants too. The model is `confirmations_meet_every_warrant_even_a_forced_one`.

## Cost

Six or seven of twelve voters who restart wait again, and so do 14 to 19 of 32. Among three voters, a peer that starts waits while the steward is away; with no steward, while any of them is.

## What is left

Among three voters or fewer, a forced warrant whose signers come back without their vote files. To count those as absent was tried. A wiped first peer among three voters then never answered again
without a forced recovery, which failed `sole_server.rs`. The expected failure is in `crates/protocol/tests/hostile/snapshots.rs`.

That test and `peers_do_not_wait_for_their_round_to_stall_when_its_only_server_has_restarted` cannot both pass by any rule on who may confirm. In both, two voters who know of no warrant meet a third that has forgotten everything.
