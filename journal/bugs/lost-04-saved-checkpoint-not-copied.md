# LOST 4: the saved checkpoint was not copied as its holders left

**A limit.** It is copied with or without epochs or a quorum, and lasts while one disk that has it does.

## How it showed

The review of b89677d found it.
Training had ended, and 24 peers stayed. The five holders left, 30 s apart. Nineteen peers said "saved", and none had it. With no
quorum the same happened while training went on, and on throttled links a copy never finished.

## Cause

Holders changed only with the roster, and the roster only with a seal. A new holder was offered the newest checkpoint, and never the
floor. The offer was made once for each round, and a copy that stalled for 15 s was thrown away.

## Fix

- The swarm's proposer begins a round again if a holder has gone or its disk has failed, and no seal is near (`verdict::needs_upkeep`).
- Whoever has the floor or the saved checkpoint offers it every 5 s, and a holder that lacks it asks (`storage/repair.rs`). A
  copy of it is not displaced by a newer checkpoint's, and one that stalls is paused with its chunks.
- A round of fewer than three also offers it to up to three peers outside its roster. Without that, peers too slow to keep a seat got
  nothing while the fast ones left. With no quorum, such a peer fetches the saved checkpoint before anything else.

## Tests

In `crates/lab/tests/copies.rs`: `…a_swarm_that_closes_no_epochs`, `…a_swarm_that_has_no_quorum` and
`it_is_copied_over_links_that_stall_again_and_again`.

## Cost

Two new messages, and a third checkpoint on a card. A round that is far from closing may be begun again every 15 s. What has been computed
is kept, but the epoch's seal then begins a branch. A straggler in a small swarm with no quorum catches up later by one state's download.

## Attacks

The first reproduction passes. In the simulator, with three seeds each, the holders of an idle swarm left one by one while five or ten other
peers' disks were full, over quota or hung; while only one heir could be dialled, or none; while reads kept failing; and in a swarm of 100. Holders also fell
asleep, and one came back alone after a blackout, to newcomers only. Each time five or more of the peers that stayed had the checkpoint, but for one run
in which the holder that came back was none that the invitation names (LATE 1). From reading: a card that falsely lists a newer checkpoint
puts off only the offer at a round's start, and not the one that comes every 5 s.

## What is left

If all five holders go within the time that it takes to notice (up to 15 s, or an epoch) and to send a state, no peer online has the
checkpoint. No rule can copy what is gone. It comes back with any of their disks, and the status counts 0 holders meanwhile. At the end of
a run, `swarmstep export` it. The tests are `a_saved_checkpoint_whose_holders_all_went_offline_at_once…` and two in `crates/lab/tests/limits.rs`.
