# WRONG 295: a trainer is told of an end that has been taken back

**Open.** No fix has been tried.

## How it showed

An independent test of the fix for WRONG 101 found it, and 31daad28 has it too. A trainer's machine slept in the seconds between the run's end and its telling. The organiser resumed the run, which saved epoch 37.
The machine woke with no network for 8 s, and its loop was told `ended` at epoch 26. With the network back in 2 s it trained on.

## Cause

`look_for_finish` (`crates/protocol/src/peer/finish.rs`) believes an anchor from before the sleep.

## Tests

`a_peer_that_slept_through_a_resume_is_not_told_of_the_old_end`, in `crates/protocol/tests/hostile/amendments.rs`, is expected to fail.

## What is left

Ask the voters before telling, as `backed` does. Trainers that end together must then still be able to leave.
