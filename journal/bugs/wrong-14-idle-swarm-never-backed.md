# WRONG 14: where nobody trains, a peer is never backed again

**Fixed.** Where no seal is near, the round is begun again for a member that has woken.

## How it showed

The review of b89677d found it.
Three of six voters lost their folders, and nobody trained. `recover` reported the new voters' anchor. For the two minutes that they were watched, all
said "not backed", warned that it takes 4 of the 6 voters and they reach 6, and advised another recovery.

## Cause

Traced in the simulator. `Peer::assure` demands that the anchored round's roster has the peer's card with its present count of `wakes`. A roster without
a quorum counts as falling asleep. So the muster after the restart lists each peer with 0, and at once makes that 1. The order then gives this
same roster a quorum and it is anchored, but only a seal or a muster makes new cards. Where a second muster happens to follow the restart, all is well. A pause of 1.5 to 3 s leaves a peer in the same state.

## Fix

`verdict::needs_new_cards`: the round is begun again if a member's card is of an earlier waking, the roster has a quorum, and no close is forecast within 24 s.
The round must be 15 s old, or 60 s if it has contributions. So a peer that keeps pausing cannot keep the swarm mustering.

## Tests

`after_a_recovery_a_swarm_in_which_nobody_trains_is_backed` and `a_peer_that_has_paused_in_a_swarm_in_which_nobody_trains_is_backed_again`, in
`crates/lab/tests/idle.rs`. Both failed before.

## Cost

One more roster and anchor, at most every 15 s while nobody trains and once a minute in a long epoch. What has been computed is kept, and uploads that have begun are repeated.
In a long epoch a peer that has woken can be unbacked for that minute, and warns of it after 30 s.

## Attacks

One of eight simulated peers paused for 1.8 s in every ten, for 25 minutes, in epochs of 85 s on thin links and of 160 s. The round was begun again every 15 s while it had no contributions, and epochs still closed: 25.0 and 13.5 an hour,
against 27.3 and 13.4 at b89677d. With no pauses they are 40 and 22.5, at both commits. So such a peer is costly, but was so before.
