# HANG 1201: `amend --batch-size` against a signed script costs the quorum

**Open.** **No test reproduces it.**

## How it showed

A tester with only the documents gave `amend --batch-size 16` to a run whose signed script uses 8. Both running volunteers' `train` exited, and took their votes along. `amend --any-batch-size` was then refused for lack of a quorum.
It worked once two volunteers ran `swarmstep join`. A new script that fails for everybody has the same effect.

## Cause

`train` stays in the run without training only if its script has the old loop. It should do so for any failure that only the organiser can mend.
