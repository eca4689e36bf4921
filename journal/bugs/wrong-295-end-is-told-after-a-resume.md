# WRONG 295: a trainer is told of an end that has been taken back

**Fixed.** A peer asks the voters before it tells of the end, and after a sleep it goes by no earlier word.

## How it showed

An independent test of the fix for WRONG 101 found it, and 31daad28 has it too. A trainer's machine slept in the seconds between the run's end and its telling. The organiser resumed the run, which saved epoch 37.
The machine woke with no network for 8 s, and its loop was told `ended` at epoch 26. With the network back in 2 s it trained on.

## Cause

`look_for_finish` (`crates/protocol/src/peer/finish.rs`) believed an anchor from before the sleep.

## Fix

A peer that holds the last state makes the read that `backed` makes. It does so before the 4 s for which all stay, so trainers that end together can still leave.
One that is a moment late, and finds no quorum any more, goes by its anchor. But a sleep of over 4 s voids both. The peer then needs a quorum's word, or a seat beside the steward of two.

## Tests

`a_peer_that_slept_through_a_resume_is_not_told_of_the_old_end`, and `a_peer_that_slept_through_the_end_is_told_of_it_beside_the_steward…` for the other side, in `crates/protocol/tests/hostile/amendments.rs`.

## Cost, and what is left

A trainer that sleeps through the end, and wakes when the first peer and the other voters have left, waits and says why. A run that is resumed within the 4 s can still lose a trainer that is cut off just then.
A closed run's peers do not wait for an answer, since nobody stays to give one.

## Attacks

An independent test found one regression, which is fixed. A loop had been told of the end, the steward of two restarted, and the run was closed. The peer asked again, met the doubt, and `stay()` raised.
It now remembers the state that it has told (`an_end_that_was_told_stands_at_the_close_though_the_steward_has_restarted_since`). And `claim` no longer advises another folder for a running peer that needs no claim.

The cost is wider than is said above. Beside the first peer, a sleeper also waited until the run was closed if there was no steward, or three of five voters had been killed.

Sleepers among two and four voters held, and so did ends among peers of mixed releases and after forced orders. A loop that is busy and awake did not: [WRONG 520](wrong-520-cut-off-loop-is-told-of-an-old-end.md).
