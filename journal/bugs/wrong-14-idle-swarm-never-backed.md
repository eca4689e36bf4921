# WRONG 14: where nobody trains, a peer is never backed again

**Open.** After `recover`, or after a pause, a peer stays unbacked until somebody trains or the round is begun again.

## How it showed

Three of six voters lost their folders, and nobody trained. `recover` reported the new voters' anchor. For the two minutes that they were watched, all
said "not backed", warned that it takes 4 of the 6 voters and they reach 6, and advised another recovery.

## Cause

Traced in the simulator. `Peer::assure` demands that the anchored round's roster has the peer's card with its present count of `wakes`. A roster without
a quorum counts as falling asleep. So the muster after the restart lists each peer with 0, and at once makes that 1. The order then gives this
same roster a quorum and it is anchored, but only a seal or a muster makes new cards. Where a second muster happens to follow the restart, all is well. A pause of 1.5 to 3 s leaves a peer in the same state.

## Fix

Not tried. Begin the round again when a present member's card is of an earlier waking and no seal is near, as `verdict::needs_upkeep` does for absent voters.
It must be rate-limited, or a peer that stutters would keep the swarm mustering. [WRONG 6](wrong-06-answers-before-catching-up.md) waits for this.

## Tests

`after_a_recovery_a_swarm_in_which_nobody_trains_is_backed` and `a_peer_that_has_paused_in_a_swarm_in_which_nobody_trains_is_backed_again`, in
`crates/lab/tests/known_issues.rs`.

## Cost

None, as nothing was changed.

## What is left

While no epoch closes, such peers say "not backed", and may warn of a quorum that they have. The recovery has worked, and nothing is lost: do not
run it again. Starting a trainer, so that an epoch closes, ends it.
