# HANG 281: a rollback that is interrupted can fill the holders' disks

**Open.** It came with the fix of [LOST 100](lost-100-late-rollback.md). No fix has been tried.

## How it showed

An independent test of the organiser's orders pressed Ctrl-C after the peers had copied a rollback's target. Two of three holders had room for 4.6 states, and saving stopped. With room for 6.6 it took three such rollbacks.

## Cause

A reservation ends only when the log has that order or a later one, whatever the room.

## Tests

`a_rollback_that_is_given_up_leaves_no_state_on_the_holders_disks`, in `crates/protocol/tests/hostile/rollbacks.rs`, is expected to fail.

## What is left

Let a reservation lapse, in such a way that its order then has no effect.
