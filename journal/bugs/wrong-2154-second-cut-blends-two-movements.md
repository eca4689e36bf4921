# WRONG 2154: under local steps, two contributions of one trainer made a blend of two movements

**Narrowed.** It is left where a seal has a trainer's later contribution without its earlier one. **No test reproduces it.** An independent test of local steps, by a model, found it.

## How it showed

A lone trainer that cut at 96 of 256 samples, and then topped up, lost about 2 of its 8 steps.

## Cause

Each contribution was the whole movement so far, weighed by its own batches. Their mean was a point between the two cuts.

## Fix

A trainer remembers the sum of what it has sent in the epoch, and sends its whole weighted movement less that. The owners' sum is then exact.

A storm of five trainers then had 150 rows that moved and were not named, in one of 83 updates. The likely cause was a first contribution that was left out as surplus beside a later one.
So under local steps a leader keeps a contribution if it keeps a later one of that trainer's (`trim_movements` in `quota.rs`, which has a unit test).
The same storm then had none in 83, which is too few to prove the cause.

## Test

`a_trainers_contributions_to_one_epoch_add_up_to_its_whole_movement` in `python/tests/test_local_steps.py`. `outside/local_checks.py` holds real swarms to the same.

## Cost

4 bytes for each parameter on the host, from a trainer's first cut to the epoch's end. An epoch may be further over its target, by the contributions that are so kept.

A seal may have a later contribution without an earlier one, if that collides with another's rows, is an outlier or has not reached every owner. The movement between the two cuts then counts with the weight of both.
That error is as large as the blend's was, in the other direction, and [the promise](../../docs/promises.md#with-local-steps) states it. No contribution can be exact both with the first and without it.
To end it, a later contribution would have to name all the batches and take the earlier one's place at the group's leader. That was not tried.
