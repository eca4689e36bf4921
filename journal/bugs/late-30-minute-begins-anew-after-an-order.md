# LATE 30: after an order, a swarm at rest could wait again for those who are away

**Fixed.** It cost time only: up to a minute more before the first answer.

## How it showed

The fuzzer found it, with seed 70000302 at ace7f90. After a recovery 63 peers answered in 61.4 s. They took 30 s to muster 50, who made an anchor and sealed a skip. Those then waited for the voters that had missed the muster,
and for 24 s those stayed out. Seed 2061 with `--add empty-folders,old-disks,full-disks` went the same way: 45 of its 131 peers mustered alone in the instant of the order, they needed 28 s to merge, and then waited for 32 s more.

## Cause

- A peer without a state searches, and cannot muster. An order can give many such peers a state at once. Each had long since used up its patience, so each mustered alone, and rounds that work merge only by probes.
- A swarm at rest waits for nobody while the newest anchor is an order (`lack` in `crates/protocol/src/peer/startup.rs`). That ended with its own first anchor. If it needed another round before anybody
  had answered, as it does after a skip, that round was at rest again, and its minute for those who are away began only then.
- That first anchor's head is still the order's. A voter that missed the muster gets the anchor, and its own tip is that head, so its branch counts as vouched for. It follows the skip only when a newer anchor names that, or after
  the 24 s for which an anchor is fresh. But the swarm made no anchor while it waited for that voter.

## Fix

- A peer that searches, and has a state for the first time under a new order, gives others the usual time to enlist (`Lobby::search`).
- A peer does not wait for those who are away if the newest anchor names a round in which it has had a seat, and its branch has that anchor's head. The quorum that made that anchor had done its waiting, and but for the skip
  would be running, in which case nobody waits either. The wait for backed epochs is as it was.

The third rule keeps forged seals out, and stays. It holds the swarm up, for 24 s at most, only if a voter that made the first anchor is lost just then.

## Tests

In `crates/lab/tests/meeting_again.rs`, and both failed before:

- `a_swarm_at_rest_goes_on_after_a_rollback_though_one_of_its_voters_misses_the_muster` was the expected failure.
- `peers_that_have_long_waited_for_a_state_muster_together_after_a_recovery`. In five plays, 61 peers answered 6 to 24 s after the order, and now 4 to 6 s.

Both seeds pass. The models have no waits for a minute, so they say nothing of this.

## Cost

A lone peer that an order gives a state musters 1.5 s later.

A peer that skips the wait while most others do not named no wait meanwhile, until [LATE 49](late-49-silent-wait-after-a-seat.md) was fixed.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. In six rollbacks and two recoveries a peer was paused or killed just after the order. All were backed within 11 s.
