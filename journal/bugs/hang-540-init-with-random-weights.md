# HANG 540: an interrupted `init` of a job with random first weights cannot be finished

**Open.** Run it in a new folder. Nothing is lost.

## How it showed

An independent test of [HANG 483](hang-483-interrupted-init.md) killed `init` of a job with `config`. Run again, it said that the key was there already.

## Cause

Each `init` draws other weights, so its charter is not the one that was signed.

## What is left

No fix was tried. A fixed seed would give every run of a recipe the same weights, so the seed should be kept in the unfinished folder.
[The finder's script](../../outside/bugs/open/hang_540_init_with_random_weights_cannot_finish.py) is an expected failure.
