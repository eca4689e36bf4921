# WRONG 139: all `Trainer` volunteers drew the same masks

**Fixed.** Found by an independent test of the connectors.

## How it showed

Two volunteers' collators drew the same mask in 60 of 60 batches.

## Cause

transformers seeds every process with 42.

## Fix

The connector seeds each process at random when it joins.

## Tests

`python/tests/test_users_parts.py`, `test_two_trainers_draw_different_random_numbers`.

## Cost, and what is left

`seed` no longer repeats a training's dropout. A checkpoint's random state is still restored. A seed that an accelerate or Lightning program sets itself is left alone.
