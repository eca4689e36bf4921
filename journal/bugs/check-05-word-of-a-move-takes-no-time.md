# CHECK 5: the checker took word of a move to need no time

**Fixed.** A new address counts as told only once word of it could have arrived.

## How it showed

The fuzzer found it. In a storm a peer was killed 44 ms after it had moved, and the checker held that the others knew its new address. That was seed 5040817, on a build that was never committed.
A planted record shows the same, with links that need 200 ms one way.

## Cause

`crates/lab/src/check/circles.rs` gave a mover's new address to every dialable peer in its circle at the instant of the move. Newcomers and healed cuts got their time of flight, and moves did not.

## Fix

Word of a move takes the mover's latency and the least of any link in the run. It then reaches the dialable peers on its side whose addresses the mover had, if they are online, even if the mover has stopped since.

## Tests

In `crates/lab/src/check/tests/convergence.rs`, `a_peer_that_dies_before_word_of_its_move_can_arrive_has_told_nobody` was the expected failure.
`but_its_word_reaches_one_who_lives_until_it_arrives` lets a peer off 10 ms before the word arrives, and blames it 10 ms after.

## Cost

The checker no longer holds two peers to each other if both move within one time of flight and nobody else can tell them the way.
