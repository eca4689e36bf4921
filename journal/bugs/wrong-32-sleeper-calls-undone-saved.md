# WRONG 32: a peer that slept through a rollback called the undone checkpoints saved

**Fixed.** A peer that hears of an order keeps only the checkpoints that are known to lead to its floor.

## How it showed

A tester of the clients and the organiser's tools found it at 0c8a5b6, on real processes. A Python loop ended at epoch 30, kept its peer open, and was paused. The organiser rolled back to 5, and the run saved again.
Once awake and caught up, the peer still said `saved == 30` of the undone weights. Its status listed the checkpoints from 10 to 30, also after a restart.

## Cause

Both lists of saved checkpoints took back only those that rank above the newest. One that is saved after a rollback outranks all the undone ones, so they went only if the peer saw the moment in between.

## Fix

Both lists are compared with the newest anchor's record of its floors (`AnchorBody::has_passed`): the one behind `saved` when the era changes (`crates/node/src/status/backing.rs`), and the status's with each new checkpoint (`ledger.rs`).

A later tester of the operator's tools showed at 69f08a4 that this was not enough after a recovery which gives up saved checkpoints. Of given-up weights at epoch 80, `saved` said 25, 85, 90 and so on: checkpoints of the new history.
Whatever ranked below a seal's floor was taken for its ancestor, and a recovery, unlike a rollback, does not rank the new history above the old.
Now that holds only if the seal is of the newest anchor's era, or that anchor has passed its floor. Otherwise the seal's own lineage must show the checkpoint.

## Tests

`test_a_peer_that_slept_through_a_rollback_calls_nothing_saved_that_was_undone`, in `python/tests/test_branches.py`, failed before on both counts.
`test_weights_that_a_recovery_gave_up_are_not_called_saved_…`, beside it, failed before the second change.

## Attacks

At cdce093 another had the new history idle, train, or be rolled back. Once the peer had heard of the order, given-up weights were told only the last common checkpoint as `saved`, or none.

## Cost

An anchor remembers the floors of 48 branches. A checkpoint from before those leaves the status's table, and after an order is no longer told as `saved`, though it may still be in the run's history.
Of weights that an order has given up, `saved` is none if their lineage no longer reaches back to a checkpoint that was kept.
