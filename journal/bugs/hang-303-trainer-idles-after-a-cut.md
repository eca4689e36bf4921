# HANG 303: with no quorum online, a short cut leaves a trainer idle for the rest of the epoch

**Fixed.** The round begins again for it, as for any guest.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
Seven of twelve voters were online, and the one fast trainer was cut off for 25 s. Its `step()` then blocked for the ten minutes that it was watched, in an epoch that usually took 52 s. It named no wait.

## Cause

The peer begins a round of its own, and may not take its old seat again. Without a quorum the round's leader does not regroup for it (`commit/decision.rs`).

## Fix

`needs_new_infos` also counts those who are in the roster and have not taken their seats.

## Tests

`a_trainer_that_is_back_from_a_cut_is_seated_again_though_no_quorum_is_online`, in `crates/protocol/tests/hostile/idle_trainers.rs`.

## What is left

If the round has contributions already, the trainer waits until that round is a minute old.
