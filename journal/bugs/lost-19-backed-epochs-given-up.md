# LOST 19: restarted voters gave up backed epochs after a minute, while their holders were cut off

**A limit.** Unsaved epochs whose holders are 20 s late are computed again. `backed` no longer says that a disk has the epoch ([one-promise-about-disks](../one-promise-about-disks.md)), and what follows describes the code up to c82c81d5. What holds is in `restarted_voters_keep_over_a_hundred_backed_epochs_for_as_long_as_their_holders_are_cut_off`.
The run falls back by 100 updates at most. Nothing saved is lost. The endless wait that is described below has since been [bounded](../bounded-waits.md).

## How it showed

A tester who held clients' records against the promises found it at 3e1efd7, on real processes. Of 15 peers, one holder was stopped at checkpoint 50. At epoch 84 the five holders were cut off and
kept running, the nine others were restarted, and the old holder was started. After 72 s those ten went on from update 50, and called that backed. When the cut healed the holders yielded to them.
In two runs of two, 31 and 32 backed epochs were gone, with no blackout and every disk whole. Cuts of up to 64 s lost nothing.

## Cause

A voter that restarts keeps no state unless it is a holder. Its log still names the backed seal. It withheld its vote from a branch that lacks that for a minute, and then voted (`Peer::withholds_vote`).
[WRONG 5](wrong-05-backed-epoch-discarded.md) had left this, as the price of going on after a blackout.

## Fix

- No voter votes on a branch that lacks more than one update that was told as backed (`AnchorBody::lacks_lasting`), while anybody who may have them on a disk is missing from its round. No timeout ends that.
- Those are the voters, the other holders, whom an anchor now names, and all who have been voters since the floor. An epoch is called backed only once some voter's disk has the one before, so that disk is among them.
- A peer that has started says that it waits for a backed epoch (`waits_for.kind` is `backed`), and that `swarmstep recover --force` gives it up.

## Tests

In `crates/protocol/tests/hostile/blackouts.rs`, `restarted_voters_keep_backed_epochs_for_as_long_as_their_holders_are_cut_off` has a cut of 200 s, with and without a handover that drops the holders. It fails without the rule, and without the former voters.
The tester's case now holds on real processes, in one run.
`the_run_goes_on_without_backed_epochs_once_every_voter_and_holder_is_back_without_them` is the control. In the simulator, `a_swarm_without_its_backed_epochs_says_so_until_the_organiser_recovers`.
The model in `finality/models/lasting.rs` checks that the rule knows every branch that lacks two backed updates, and never refuses what was synced. Who counts as away is not in a model.

## Cost

A swarm whose holders all stay away after a blackout used to go on after a minute, from an older state. Now it waits for one of them, or for the organiser. So it does if the backed epochs are on no disk any more
and one of those peers is away, has a new key, or cannot write. Peers that are running on such a branch train unbacked, and save nothing.

In the fuzzer's seeds 0 to 999 that wait outlasted a minute of calm once, and needed no recovery. None failed. That was before former voters were counted. With emptied folders and old and full disks added,
seeds 2000 to 2399 never needed it. One of them failed, 2061: after a recovery for want of a state, 131 peers took just over 60 s to come together. That was [LATE 30](late-30-minute-begins-anew-after-an-order.md).

[Two tests and the checker](../changed-tests.md) required the old behaviour, and were changed.

## Attacks

A second tester lost 9 or 10 backed updates with whole disks, in three runs of eight. Sleepers woke after the voters' minute with a roster that still listed the absent holders, and a skip kept it.
Now a voter believes no roster that lacks its present life or came with a seal from before the backed epochs, and a skip on a branch that lacks the backed epochs keeps only those who have checked in. The tester's script, `lost_19_sleepers_roster.py`, then held in eight runs of eight.
150 simulated plays of that story did not show the bug, so each rule has a unit test in `crates/protocol/src/types/anchor/absent.rs`, which fails without it. A third tester found nothing: the script held five more times, and so did holders that came and went, or had damaged journals.

From reading, a host that skipped before it had the newest anchor could still keep the absent. So on such a branch a voter now believes no roster that came with a skip. If that alone keeps the voters waiting, the host begins the round again
after 3 s, with those who have checked in. Both decisions have unit tests there. No play has shown that case.

That tester also found that the way out did not say what it gave up, if a peer was running on the stale branch. That branch skips to the run's epoch, and `recover` compared only numbers.
It now says "BACKED EPOCHS ARE GIVEN UP", and its refusal without `--force` names this wait. The test is `a_recovery_says_that_it_gives_up_backed_epochs_though_its_state_has_a_higher_number`, which fails if numbers are compared.
Peers that were running on that branch warned of a lacking quorum, which was the wrong cause. Their warning now names the backed epoch (its kind is `lacks_backed`): see `a_quorum_that_waits_for_backed_epochs_is_not_said_to_be_lacking`.

At 69f08a4 a tester ran six storms of slow syncs, full disks, failed reads, cuts and blackouts. Five held every check, and one stopped early on another bug. A sleeper's roster was not aimed at.

## Every peer journals small states

In a trial, every peer kept its own journal of a state of up to 64 MB, within the limits on wear and room that large states have. That takes one condition in place of `reach(cx) > 0`, in `storage/wear.rs`, `journal.rs`, `scrub.rs` and `mod.rs`.
The script then lost no epoch, in one run on real processes.

It was not kept, because it changes the timing of every swarm of over five peers, and four tests then failed, with over half of the simulator's still to run:

- In `a_handover_that_too_few_successors_can_prevote_does_not_stop_the_other_anchors`, one epoch took 170 s, while three members that got no updates kept their seats. Anchors went on. That may be a stall of its own, which the test's seed otherwise misses.
- `a_quorum_that_has_stayed_together_does_not_wait_for_a_branch_that_it_would_refuse`, `once_every_copy_is_destroyed…` and `a_sleeper_that_alone_has_the_backed_epochs…` were not traced. They may assume that only holders have states on their disks.

## What is left

If every one of those peers is back and none has the epochs, their disks were damaged or put back. The run then goes on without an order, and its users are warned. A peer that is neither voter nor holder may
still have had those epochs in memory, behind a cut. The test is `damage_to_every_holders_disk_costs_at_most_a_hundred_backed_epochs_and_more_are_waited_for`.

Never to vote on such a branch would close that. But then a sole peer with a damaged journal, or any swarm that is all there, would wait for the organiser with nobody to wait for, which breaks promise 4.
That rule was not run. In 10 of those 1,000 seeds a blackout still lost more than one told epoch, so it would call the organiser in up to one storm of a hundred.
Voters whose [whole disks went back](lost-07-old-disks-vote.md) do not know what was backed.
