# CHECK 5: the checker takes word of a move to need no time

**Open.** It can blame a peer for not finding an address that it cannot have been told. It excuses nothing.

## How it showed

In a storm a peer was killed 44 ms after it had moved, and the checker held that the others knew its new address. That was seed 5040817, on a build that was never committed.
A planted record shows the same, with links that need 200 ms one way.

## Cause

`crates/lab/src/check/circles.rs` gives a mover's new address to every dialable peer in its circle at the instant of the move. Newcomers and healed cuts get their time of flight, and moves do not.

## What is left

The address should count as told only once a word could have arrived. That has not been tried. If a run fails to converge, see whether a peer stopped just after a move.
The expected failure is `a_peer_that_dies_before_word_of_its_move_can_arrive_has_told_nobody`, in `crates/lab/src/check/tests/convergence.rs`.
