# WRONG 36: `audit` counts a lost branch's epochs as kept

**Fixed.** `audit` follows the log in the order in which it was written, and heeds a rollback.

## How it showed

A tester suspected it. It was then shown on the folders of real runs, with their logs of seals put as a restart or a stop leaves them.
`audit` called 32 epochs of a branch that the peer had left kept, and the 16 of the peer's own history abandoned. After a rollback to epoch 4 it counted epochs 5 and 6. The totals were wrong with them.

## Cause

A peer that restarts logs the seal of its stored state again. So `audit` took for the tip the longest branch that descends from the last seal in the log.

- If that seal is from before a fork, the longest may be one that lost to a quorum's shorter branch.
- A peer that has gone back for a rollback looks just like one that has restarted.

Both lasted until the peer logged a seal beyond the fork, and so for good in the folder of a peer that was stopped before that.

## Fix

Each logged seal becomes the tip, unless the tip descends from it. If the folder's last order tells of a rollback that the tip predates, the history ends at that order's floor.

## Tests

`an_audit_counts_no_epoch_that_a_rollback_has_undone_though_nothing_was_sealed_since`, and the last step of `two_halves_both_train_and_then_become_one::real`. Both failed before.

## Attacks

At cdce093 a tester found `audit` right after a missed rollback, after restarts in good order, and with `votes` missing or damaged. A peer that is killed and restarts alone can go back to the lost branch itself.
Its `audit` then shows that branch, which is the one that the peer is on, until the swarm returns.

## Cost

`audit` now reads `votes` and `handovers.log` too, and exits with 2 if it cannot. It still shows the history that this peer was last on, which the swarm may have left since.
