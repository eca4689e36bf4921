# HANG 1201: `amend --batch-size` against a signed script costs the quorum

**Fixed.**

## How it showed

A tester with only the documents gave `amend --batch-size 16` to a run whose signed script uses 8. Both running volunteers' `train` exited, and took their votes along. `amend --any-batch-size` was then refused for lack of a quorum.
It worked once two volunteers ran `swarmstep join`. A new script that fails for everybody has the same effect.

## Cause

`train` stayed in the run without training only if its script had the old loop.

## Fix

It stays after a `LossError` too, and after any failure of a script that replaced the one that it was running. It tries again when the script, `batch_size` or `loss_tolerance` is amended.
Any other failure still ends it, with its traceback. Both cases are in `python/tests/test_replaced_jobs.py`.
