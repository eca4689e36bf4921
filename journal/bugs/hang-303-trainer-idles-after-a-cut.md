# HANG 303: with no quorum online, a short cut leaves a trainer idle for the rest of the epoch

**Open.** No fix has been tried.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
Seven of twelve voters were online, and the one fast trainer was cut off for 25 s. Its `step()` then blocked for the ten minutes that it was watched, in an epoch that usually took 52 s. It named no wait.

## Cause

The peer begins a round of its own, and may not take its old seat again. Without a quorum the round's leader does not regroup for it (`commit/decision.rs`).

## Tests

[Its script](../../outside/bugs/open/hang_303_trainer_idles_after_a_short_cut.py) is expected to fail.

## What is left

Have `needs_new_infos` tell guests by whether they have taken their seats.
