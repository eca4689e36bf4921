# WRONG 6: an old or empty disk answers before it has caught up

**Fixed.** A first answer has all that is saved, and a folder that is restored or emptied on the same machine tells no lower epoch. One that loses its machine's copy of the mark too still can.

## How it showed

The review of b89677d found it.
The outside check's `old-disk-behind-a-cut` told epoch 23 after 70, and `one-old-disk-of-three` 10 after 40. Those answers were not backed. In 153 of 2,926
simulated storms a wiped or old disk told a lower epoch; in 93 it called it backed, and in 14 of those there was no order or fork (seed 12000404).

## Cause

`Peer::wait` cleared a started peer once it was in any running round, a minority's too, and cleared one of fewer than four voters after a minute alone.
The backed answers had a second cause. The swarm skips to a mark that is ahead, but a peer that had lost its own copy of that mark answered before the skip.

## Fix

- `Peer::hold_first_answer`: a peer tells no epoch until an anchor names a round that lists this life of it, and it holds that anchor's head. Only `go_on_alone` lifts this.
  Meanwhile it follows any running round, stores, serves and votes as before, and says that it waits for a `seat`, a `quorum` or the `votes`.
- Until then it notes the highest epoch that it hears of (`Hearsay`): in hails, on branches that it follows, in anchors, and as the swarm's highest mark, which
  briefs and notices now carry. It reports that as its mark, so that the swarm skips there, and answers only from there. A mark now counts while its peer is still catching up.
- Three things keep that wait from lasting. A round whose close is far off is begun again for a guest that has just started. A round with a stale anchor that lists such
  a peer is anchored after 8 s and not 30, since it may close no epoch before. And a mark that could not be written is tried again while the peer is held back.
- A round that has yet to begin is left once its deciders are lost, and not after 13 s. Seed 10247738 had only seconds to spare, and the longer notices shifted its storm.

## Tests

`crates/lab/tests/first_answers.rs`. The first two were this bug's expected failures. In the case of `nor_if_it_starts_together_with_a_peer_that_has_its_mark`, cc74701 tells a lower epoch on five seeds of eight.
The lab's checker has lost the excuses `answered_too_soon` and `unbacked_below_saved`: both are violations now.

## Cost

Seconds from a restart to the first answer, as the mean of six simulated seeds on good links:

| who restarts | an epoch takes | cc74701 | now |
| --- | --- | --- | --- |
| the only peer | 20 s | 1.7 | 1.7 |
| all of three | 7 s | 1.9 | 1.9 |
| one of three | 7 s | 0.5 | 4.6 |
| one of eight | 20 s | 0.4 | 20.4 |

- A peer answers only once it is seated, which takes up to an epoch. It could not contribute sooner, and its first contribution is no later than it was. With a quarter of the 400M model on crowded links, catching up
  took 202 s for 137. That broke promise 4's minute, which is [LATE 14](late-14-first-answer-waits-for-a-seat.md). Since its fix, a guest that has waited for long answers without a seat.
- **Where there is no quorum, nobody who starts trains or sums.** In a run of two or three voters that is so while any one of them is away, where a minute's wait used to do, and a newcomer waits too. Peers that were running go on,
  unless all who can be dialled have restarted. `go_on_alone = true` gives up this fix for a run that would rather train.
- Notices and briefs have one more field (wire 17).

## Attacks

- **A swarm stood still with a quorum in touch** (seed 10003022, for 28 s). Its only dialable peer was seated, waited for a quorum and so summed nothing, while the voter that it lacked was a guest
  that waited for the next seal. Such a round now begins again at once (`verdict::guests_bring_quorum`). Its test is `a_guest_that_makes_the_quorum_is_seated_at_once…`.
- **A false roll could set that rule off again and again.** In a swarm one voter short of a quorum, a member said that it had just started and that the voter was back, each time in a new life: 18 epochs closed for 49.
  The rule now applies only if no seated peer that can be dialled is running (`hostile/regroups.rs`, which failed before). Where some are, the guest waits for the next seal, or for a new roster after 15 s if that is far off.
  A member that hosts the only group writes the only roll, and can still do it.
- **The checker's excuse `next_epoch` hid that, and LATE 14.** It is now only for a new peer, and ends with the first epoch boundary.
- **A peer that restarted with a full disk answered up to an epoch after it had room** (seed 249). It had a quorum, could not write its mark, lost its seat for that, and so waited for a seat again.
  That quorum now still counts, until the peer sleeps or is cut off. Its first answer then has the floor, and is not backed until it is seated. The test is `a_peer_that_only_its_full_disk_kept…`.
- **A peer that was told of a mark still answered below it**, in seed 5 of `nor_if_it_starts_together…` once the fix of LOST 15 had shifted its timing. A delegate went by its last brief alone, and dropped the higher mark in a later notice. It now takes the higher.
- **That peer could answer just after a cut**, 24 to 29 epochs below what was saved, if its disk got room before it had noticed the cut. A tester found it on real processes. Its round must now have
  answered in the last 3.5 s, and the answer is still not backed. The test is `nor_if_the_cut_began_only_seconds_before`.
- The README's helper waits for a quorum if it is started after the only trainer has ended, as does a second volunteer after the first has quit. That is [HANG 4](hang-04-voters-leave-in-a-long-epoch.md#what-is-left), which
  now stops training as well as saving. The README says so.
- These held in the simulator: epochs of 45 to 750 s (a first answer within 28 s), a peer that restarts every 12 s, and restarts of all, of most, and of the only dialable peer. On real processes: a sole voter,
  helpers only, a blackout, peers that start before and after `recover`, and `many-musters`.
- A false mark in hails moves the swarm no further than a member's own mark does, and does not grow as more peers restart (`hostile/marks.rs`).

## The mark outside the folder

An independent check of clients' records showed one key telling epoch 151 behind a cut, and 56 once its folder had been restored. This page had called that a limit of any system, but only the folder had forgotten.
The mark is now also synced to a file among the user's application state, or else beside the folder (`disk/outer_mark.rs`). At a start the peer takes the highest that was marked for its path or under its key.
That costs a third sync for each epoch. The tests are in `crates/node/src/disk/tests/outer_mark.rs`. The lab's wipes and snapshots take the whole machine, so its peers keep no such copy and its excuse stays.

## What is left

A peer gets ahead on a branch that no quorum backs, and then loses its folder and that copy too. If all who saw that branch are away when it comes back, or have been back for only a few seconds,
its first answer has the quorum's number, which is lower. The weights are right, and have all that is saved. The checker counts this as `epoch_forgotten`, and the test is `an_empty_disk_whose_unbacked_branch_nobody_remembers…`.
With the one who saw it back 0, 1, 3 or 6 s before the peer, none of 20 seeds each told a lower epoch.

To the peer and the quorum, that run is the same as one in which the branch never was, so they must answer alike in both. Two designs would do that safely, and neither is bearable. A peer could tell only
numbers that a quorum has reserved, which ends training without a quorum ([LIMIT 8](no-complete-fix.md#limit-8-two-branches-may-each-have-a-seal-for-one-epoch)). Or the swarm could skip past every number that any branch can have
reached, which is over 65,536, at every start of every peer, since an old disk looks like a sound one. If you need numbers that never fall, go by the backed ones or by `saved`.
