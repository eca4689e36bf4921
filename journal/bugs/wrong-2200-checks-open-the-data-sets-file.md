# WRONG 2200: the checks opened a data set's file, and its workers then shared it

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

A `Dataset` opened its file at its first `__getitem__`. Under `minimize(num_workers=4)`, 2 to 5% of the updates were not those of their seals' rows, and up to 37% off. One that needs its `worker_init_fn` ended in the checks.

## Cause

The checks of the loss read and collated rows in the main process, before the workers forked.

## Fix

The program's own loader does that (`python/swarmstep/training/loader.py`). A check's request goes between the batches' requests, and borrows the main process's generators. Between passes the workers make a pass with no batch.
A worker of the checks' own was not built: [WRONG 1](wrong-01-data-sets-of-different-lengths.md) tells how one waited for a lock that the real one had, and it would move an offset that a lone worker has to itself.

## Tests

`test_only_the_programs_workers_read_and_collate_and_trials_between_batches_mix_up_no_rows` and `test_so_it_is_under_a_framework`, in `python/tests/test_checks_and_loaders.py`. Both failed before.

## Cost

Workers that are not persistent start once more, for the first checks. `save_fingerprint` has no workers, and reads in its own process.
