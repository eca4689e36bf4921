# LOST 103: what a quorum saves after a rollback that it missed is deleted

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

Four of five voters missed a rollback, came back alone, and saved epoch 50. When they met the fifth they deleted it, and warned only of discarded epochs.

## Cause

A holder took all that descends from the target as undone, however long after the order it was saved.

## Fix

It sets such a checkpoint aside if that is beyond the epoch that the order names, which is the one that the organiser was shown. Epochs alone do not tell, since those who took the order may have run ahead unbacked.
So it does the same if the order's voters were not blocking among the old ones.

## Test

`what_a_quorum_saves_without_word_of_a_rollback_is_set_aside` and `what_is_saved_while_a_rollback_is_on_its_way_is_set_aside`, in `crates/protocol/tests/hostile/rollbacks.rs`. The model of keeping has the rule, and fails without it.

## Cost, and what is left

A rollback of a run that goes on saving during the prompt leaves one state and a warning on each holder. The guide says to pause first. A holder that is killed between writing the order and its vote file may go by the epoch alone.
