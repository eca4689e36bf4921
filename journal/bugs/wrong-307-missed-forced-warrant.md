# WRONG 307: voters who missed a forced recovery answer without what was saved

**Open.** This is the part of [LIMIT 12](no-complete-fix.md#limit-12-voters-cannot-know-of-a-forced-recovery-that-they-have-missed) that can be mended.

## How it showed

An independent check of clients' records played it. Three of seven voters were recovered with `--force`, saved epoch 50 and went off. The other four came back, and gave 26 as their first answer.

## Cause

A blocking set can confirm a round, though the absent voters are blocking too, and so may have been given a warrant.

## Tests

[Its script](../../outside/bugs/open/wrong_307_first_answer_lacks_what_was_saved.py) is expected to fail.

## What is left

Commit 32e9a81e has a fix, with a test and a model, and the script passed with it. It is merged without its changes, since nobody has attacked it, and it predates a later fix to the steward's confirmations.
It costs availability: six or seven of twelve voters who restart would wait again.
