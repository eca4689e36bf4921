# HANG 540: an interrupted `init` of a job with random first weights cannot be finished

**Fixed.** The same command draws the same weights.

## How it showed

An independent test of [HANG 483](hang-483-interrupted-init.md) killed `init` of a job with `config`. Run again, it said that the key was there already.

## Cause

Each `init` draws other weights, so its charter is not the one that was signed.

## Fix

The weights are drawn by a seed from the first peer's public key, which is in the unfinished folder. Another run has another key, and so other weights.

## Tests

`test_an_interrupted_init_draws_the_same_random_weights_again_and_another_run_does_not`, in `python/tests/test_train.py`, and the finder's script (`outside/bugs/open/hang_540_init_with_random_weights_cannot_finish.py` at c82c81d5).
