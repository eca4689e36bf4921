# WRONG 103: a run that ends with two peers online never saves its last state

**Fixed.** The checkpoint on which the run halts is saved once three voters hold it.

## How it showed

An independent test of the history found it. The schedule ended at night, with two peers online. In the morning four voters had epoch 50 on their disks, and `saved` stayed at 5.

## Cause

A checkpoint that fewer than three had made could never be saved, and after a halt no other comes.

## Fix

That rule no longer applies to a seal that halts (`has_holders`). Nor does it apply to a regular checkpoint just before a halt that takes force with no further update.
A holder that sees such a halt gives the checkpoint a record, which reaches its vote file no later than its receipt does. So it keeps the checkpoint after a resume too. That takes protocol 3002.

## Tests

`a_last_state_that_two_peers_made_is_saved_once_others_come` and `a_checkpoint_that_two_peers_made_is_saved_if_the_run_is_ended_just_after_it`, in `crates/protocol/tests/hostile/amendments.rs`.

## Cost

None. Promise 5a is as it was: such a checkpoint too is called saved only once three disks have it.
