# WRONG 5: a backed epoch is discarded after a plain cut

**Fixed.** An epoch is backed only once two anchors in a row have reached it, and no voter that has it leaves it for a longer branch.

## How it showed

The review of b89677d found it.
In `python -m outside --case deciders-cut-off`, 14 of 16 cuts that took most of the deciders near a close lost one backed epoch. Clients saw two
states as backed under one number. After a first fix, which waited for one anchor, three cuts in a row still lost one in four of six seeds.

## Cause

`Peer::assure` called a seal beyond the anchored head backed as long as the roster listed a quorum. The deciders are a minority of the voters.
Cut off, they seal; the quorum never hears of it, and seals that epoch again.

One anchor is not enough either. A voter that has precommitted an anchor does not know that it was made, and chooses its branch by the anchor before.
If the leader is cut off with the anchor, the voters can all leave its head for a longer branch, and then no longer have that state.

## Fix

- `Assurance::has_quorum` is the old rule. Holders delete checkpoints by it and warnings go by it. Users are told by `Assurance::backed`.
- Each anchor names a *backed* seal: the head of the anchor before, if its own descends from that. A peer that has a quorum tells that as backed, or the floor if that is later.
- A branch that lacks the backed seal is of a lower tier than any that has it.
- An anchor with a new head is followed at once by a second that names the same.
- A peer consents to become a voter only once it has the anchored head, since new voters can be a quorum by themselves.
- A handover can drop voters who prevoted it, by their resignations or for another machine of their invitation. So its leader locks it only if those of the next voters who have neither prevoted nor just consented are no quorum.

**Why that is enough.** Let an anchor make B backed. A quorum prevoted it, each with a state that descends from B, and each knowing the anchor whose head is B.
By that anchor and every later one, all branches that have the backed seal outrank all that lack it. So none of them leaves B while it runs, or prevotes
a head that lacks it. Every later quorum has one of them, or a new voter that has B too. No step rests on a timeout.

The other fix that was thought of, to keep the state of a lock's head, needs room for a second state, which a peer of a large model lacks.

## Tests

- In `crates/protocol/tests/hostile/backing.rs`: `an_epoch_that_was_told_as_backed_outlasts_a_cut_that_takes_its_deciders` and
  `a_backed_epoch_outlasts_cuts_that_keep_its_anchor_from_those_who_voted_for_it`. Each failed before its fix.
- `voters_who_quit_do_not_hand_over_to_others_that_all_lack_the_backed_epoch`, there too, failed without the rule for handovers.
- `no_backed_epoch_is_lost_in_a_series_of_cuts` makes eleven random cuts in a row, many just as an anchor is made. With one anchor it lost a backed epoch in 5 of 47 seeds, and with two in none of 403.
- The model in `finality/models/cuts.rs` has the real anchors and tiers. It finds a loss if one anchor will do, and if the tiers go by the head alone. It has no handovers.
- The lab's checker demands that what was told as backed stays in the history while a voter that had it runs (`check/backing.rs`).
- `test_a_loop_whose_epochs_are_quicker_than_anchors_sees_that_they_are_backed`, in `python/tests/test_branches.py`. From outside, `deciders-cut-off` holds.

## Cost

An anchor is about 100 bytes larger, so messages and vote files have a new format, and older folders are refused untouched. There are up to twice as many anchors: two for each epoch,
and two a second at most unless the floor moves. No epoch waits for one.

In a calm swarm of eight in memory, the newest epoch is backed at 86% of all looks with batches of 4 s, and at 53% with batches of 0.1 s. With one anchor that was 90% and 66%.
Each epoch is backed within two seconds. Slower links and disks lower those shares, and so do shorter epochs.

Voters who quit together hand over only if two fifths of the next voters have caught up within their 4 s. Otherwise saving waits until some are back, or the organiser recovers.

A loop that reads `backed` just after each new epoch would never see it true. So once it has been false for 5 s for want of an anchor alone, one read in Python waits for that, up to 2 s.
At worst such a loop loses two seconds in seven. An alert on the `backed` metric must move to `backed_epoch`.

## Attacks

Python's wait: Ctrl-C ends it at once, `close()` from another thread ends it with `False`, and other threads run meanwhile.

Resignations broke the fix. Eight of twelve voters backed two epochs, and quit. They handed over to four that were in touch but had neither, and those went on without them. The rule for handovers mends that.
That rule refuses only a handover of whose voters a quorum has not prevoted. But a leader that kept proposing one made no other anchor: [HANG 22](hang-22-fourth-invitation-ends-saving.md).

The series of cuts was played again, on 50 to 70 seeds each, with disks that fill, with old disks, with a blackout, with an order, and with voters who quit and come back. No backed epoch was lost.
With quits, 4 of 52 seeds did not save again. In two, resignations outlived a restart, because the hostile swarm restarts a peer under its old id, as no real one does.
In the other two one peer stayed alone, which was not traced. A reviewer wrote that attack anew at 1096be3, with up to most of the peers quitting at once. With the old ids 2 of 52 seeds did not save again.
With a new id at each restart all of 380 did, those two among them, and none lost a backed epoch. No peer stayed alone. An idle swarm of eight is backed again after a restart, and after a blackout.

## What is left

Nothing that cuts or pauses can do. A voter that is restarted keeps the backed state only if it is a holder, and a quorum of those once went on without it after a minute. That is [LOST 19](lost-19-backed-epochs-given-up.md).
