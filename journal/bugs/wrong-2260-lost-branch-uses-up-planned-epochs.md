# WRONG 2260: a lost branch uses up the epochs before a planned end

**Open.** Nothing saved is lost. An independent test of the core, by a model, found it.

**What a user can do.** Plan the end by the schedule (`decay_epochs`), which counts updates. After an early end, `amend --resume` goes on.

## How it showed

Five trainers on 4 Mbit/s links, and `amend --end --from 70`. The one quick trainer was cut off for 30 s. Alone it had no link to wait for, and counted to epoch 69, while the quorum got to 34.
Its branch was discarded, and the swarm skipped to its number. Every loop was told that the run had ended, with 35 updates in the model, in 4 plays of 4.

## Cause

A peer's epoch never falls, so the swarm skips to the highest that anybody has told (`commit/decision.rs`). An amendment begins at an epoch's number (`types/seal/course.rs`), and every seal is checked against that.
By reading, every `--from`, `until_epoch` and a loop that stops at `optimizer.epoch` are affected alike.

## What could be done

No fix has been tried. An amendment could carry the count of updates that its epoch meant when it was signed, and loops could stop by that count. That changes what a seal's course means, and what `--from` promises.

## Tests

`a_branch_that_is_lost_uses_up_none_of_the_epochs_before_a_planned_end` is an expected failure.
