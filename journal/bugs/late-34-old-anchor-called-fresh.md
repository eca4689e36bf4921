# LATE 34: an anchor that was finished long after its round kept its voters apart

**Fixed.** It cost 24 s.

## How it showed

The fuzzer found it, with seed 80000259 at b22b046: "waits for quorum without cause". The only dialable peer of five was killed while the voters were locked on an anchor, and the four others each went on alone.
When it was back it gathered their votes for that anchor. For the next 24 s three of them refused the best branch, and nobody had a quorum.

## Cause

A lock must be finished, however old it is. But the leader called every anchor that it had finished new. While an anchor is fresh, a peer in a working round leaves its branch only for seals that are inherited from the anchored head, which keeps forged seals out.
Every branch had been mustered since, so nobody could move, and so no next anchor could be made.

## Fix

A leader gives an anchor an age only if it is in the round that the anchor names, or has left that within 30 s (`Rounds::is_recent`). Otherwise each peer goes by what it knows itself, as it already did for an anchor of unknown age:
it is fresh if the one before still was, or if the peer has only lately entered that round.

## Tests

`an_anchor_that_is_finished_long_after_its_round_does_not_keep_its_voters_on_their_own_branches`, in `crates/lab/tests/meeting_again.rs`, failed before: five of its twenty plays took 28 to 37 s. The seed's server answers 24 s sooner.

## Cost

None is known. If it is not fresh it backs nobody, and the next one does.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. The only dialable peer was killed, paused or cut off 30 times, which took at most 28 s. It was not confirmed that a voter held a lock at any of those times.
