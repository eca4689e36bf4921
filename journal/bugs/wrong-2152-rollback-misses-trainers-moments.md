# WRONG 2152: under local steps, a rollback did not reach the trainers' moments

**Fixed.** An independent test of suspected losses, by a model, found it.

## How it showed

After a spike was rolled back, Adam's second moments still had it: 25 epochs later the run moved over 40 times slower than before.
A trainer with no batch yet in the open epoch kept its first moments too, so undone epochs moved the weights again.

## Cause

A trainer was not told that a state did not follow from the last one.

## Fix

`Turn.follows` says whether the new state's history has the last turn's seal, with no rollback since. If not, the trainer begins with a fresh optimizer.
That covers a rollback, a recovery from an older checkpoint, and a branch that has lost. A trainer that slept through more view changes than a seal remembers begins afresh too.

## Test

`a_rollback_reaches_a_trainers_moments` in `python/tests/test_local_steps.py`. No test has a recovery or a lost branch.
