# WRONG 692: a pause that was set for later undoes a confirmed end

**Narrowed.** `--end` and `--close` with no `--from` take back the weaker halts that are still to come.

## How it showed

An independent test of the operator's tools suspected it, and a run of five peers showed it. After `amend --pause --from 40` a trainer went on alone to epoch 39.
The others had `--end` confirmed at epoch 16. When the trainer returned, the run was paused, and `--close` was refused.

## Cause

Epoch numbers never fall, so the ended run skipped to 39. Amendments apply in the order of their epochs, so the pause counted over the end.

## Fix

The command signs withdrawals together with the end, and shows them before it asks.

## What is left

An end with `--from` can itself be taken back, and must then have no effect at all, so it withdraws nothing. Protocol version 3000 has no withdrawals.
To let an end count over a later pause would change which seals are valid, and needs a new version. The command names the pause that is still set.

## Tests

`a_pause_that_was_set_for_later_does_not_undo_an_end`, and the expected failure `nor_one_that_was_set_for_an_epoch`, in `crates/cli/src/amend/tests.rs`.

## Cost

After `--end` and `--resume`, the pause must be set again.
