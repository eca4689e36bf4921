# WRONG 724: `batches_dropped` counted batches that are in the peer's history

**Fixed.**

## How it showed

An independent check of a record of real peers found it at aca1f257. A peer heard of a longer branch, whose holders died before it had the state, so it kept its own. `batches_dropped` went from 10 to 54, though 20 at most were dropped.

## Cause

Sealed batches were judged by the chain's tip, which is given up if its state never comes.

## Fix

They are judged by the state that the peer holds, as `epochs_discarded` is.

## Tests

`sealed_batches_are_not_dropped_for_a_branch_whose_state_never_comes_nor_while_the_state_lags`, in `crates/protocol/src/tests/training.rs`.

## Cost

The batches of a lost branch are counted later: once the winner's state is held, and has passed their epochs.
