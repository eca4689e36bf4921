# WRONG 5: a backed epoch is discarded after a plain cut

**Narrowed.** An epoch is backed only once an anchor's head has reached it; cuts can still lose it if no quorum hears of that anchor.

## How it showed

In `python -m outside --case deciders-cut-off`, 14 of 16 cuts that took most of the deciders near a close lost one backed epoch. Clients saw two
states as backed under one number. It also happened twice in storms that were not aimed at it.

## Cause

`Peer::assure` called a seal beyond the anchored head backed as long as the roster listed a quorum, and a roster keeps the silent for 3 s. The deciders
are a minority of the voters. Cut off, they seal; the quorum never hears of it, and seals that epoch again.

## Fix

What was one word is now two. `Assurance::has_quorum` is the old rule. Holders delete checkpoints by it and warnings go by it, so neither has changed.
The lab records both. `Assurance::backed` is the newest seal of the peer's history that an anchor's head has reached, while it has a quorum.
Users are told by that. A status names it as `backed_epoch`, and a progress line says "backed to 344" where the newest epoch is not yet.

## Tests

- `an_epoch_that_was_told_as_backed_outlasts_a_cut_that_takes_its_deciders`, which failed before, and `in_a_calm_swarm_the_backed_epoch_keeps_up_and_never_falls`, in `crates/protocol/tests/hostile/backing.rs`.
- The model in `anchor/models/backed.rs` finds a backed epoch that a quorum lacks if the new condition is left out.
- `test_a_loop_whose_epochs_are_quicker_than_anchors_sees_that_they_are_backed`, in `python/tests/test_branches.py`.
- From outside, `deciders-cut-off` holds.

## Cost

No message and no epoch is changed. `backed` trails each seal until its anchor, and there is at most one of those a second. In a calm swarm of eight in memory, the newest epoch was backed
at 90% of all looks with batches of 4 s, and at 66% with batches of 0.1 s. Each epoch was backed within two seconds. Slower links and disks lower those shares, and so do
shorter epochs: with real peers and epochs of 0.3 s it was about a quarter.

A loop that reads `backed` just after each new epoch would never see it true. So once it has been false for 5 s for want of an anchor alone, one read in Python waits for that, up to 2 s.
At worst such a loop loses two seconds in seven. A loop that does not read `backed` loses nothing. An alert on the `backed` metric must move to `backed_epoch`.

## Attacks

- Three cuts in a row, the second aimed at the moment when the leader has an anchor's votes, lost a backed epoch in four of six seeds. That is what is left.
- The checker now demands that what was told as backed stays in the history, while a voter that had it runs (`check/backing.rs`). With the old rule put back it fails seed 291, one of the first 300.
  With the fix it fails none of the fixed seeds, nor of 800 others, half of them with old, empty and full disks and broken pairs.
- Python's wait: Ctrl-C ends it at once, `close()` from another thread ends it with `False`, and other threads run meanwhile. After a Ctrl-C the next read waited again, which is mended.
  Without the wait, a lone peer's loop saw `backed` at none of 84 reads.

## What is left

A voter that has precommitted an anchor does not know that it was made, and chooses its branch by the anchor before. So a backed epoch is lost with no blackout if all of this happens:
the few peers that have its anchor are cut off before a quorum hears of it; the other voters have no quorum until the anchor before is stale; they then meet a longer branch that began at or after
that earlier head; and nobody who kept the epoch is back within a minute. It takes the epochs between those two anchors, usually one. Nothing saved is lost, and the peers that lose it
say that they have discarded it. Go by `saved` for what must last.

The expected failure is `a_backed_epoch_outlasts_cuts_that_keep_its_anchor_from_those_who_voted_for_it`, in `crates/protocol/tests/hostile/known_issues.rs`. With the leader back 40 s after the others meet, none of its six seeds loses anything.

Two fixes are untried. An epoch could be backed only by the anchor after the one that reached it, since a quorum then knows of the first; that takes up to 8 s, or a second anchor at once.
Or a voter could keep the state of its lock's head. It must still follow the longer branch, or no quorum might form.

The first has since been built, and is not in yet. It also needs each anchor to name the backed seal, and a tier for the branches that lack it. In random series of eleven cuts it lost nothing in 403 seeds, against
5 of 47 without it. But it changes the storm of seed 10247738 in `crates/lab/tests/fuzz.rs` so that the only server is wiped, and that swarm then misses its minute by a second ([LATE 9](late-09-other-late-seeds.md)).
