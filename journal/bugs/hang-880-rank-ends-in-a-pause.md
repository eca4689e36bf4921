# HANG 880: a paused job hangs after SIGTERM to rank 1

**Fixed.**

## How it showed

An independent test of the clients saw it once, at aca1f257.
Lightning's own launcher ran two ranks, the run was paused, and rank 1 alone got SIGTERM. Both ranks were still there 40 seconds later.

## Cause

Lightning's handler only notes the signal, for the end of a batch, and in a pause none comes. And rank 0 learnt that another rank had raised only once it had a turn, so Ctrl-C on rank 1 did not end it either.

## Fix

A rank that waits for the others ends if Lightning has noted the signal. While rank 0 waits for a turn, it looks twenty times a second whether the next meeting has been called off.

## Tests

`test_in_a_pause_a_signal_to_another_rank_than_the_peers_ends_all_too`, in `python/tests/test_framework_ranks.py`, hung before with both signals.
