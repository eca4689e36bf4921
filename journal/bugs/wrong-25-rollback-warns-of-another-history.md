# WRONG 25: `rollback` says that a checkpoint of the run's own history may be of another

**Fixed.** It goes by the branches that the anchors remember.

## How it showed

A tester of the operator's tools found it. With several checkpoints a second, `rollback --to` a recent one gave that warning nine times of ten.

## Cause

The command looked for the checkpoint among the newest anchor's past floors, and those had been thinned during the download.

## Fix

It asks whether the anchor's floor descends from the checkpoint, which the anchor's trail of branches still tells.

## Tests

`a_checkpoint_that_the_anchors_drop_during_its_download_is_not_said_to_be_of_another_history`, in `crates/cli/tests/organiser/orders.rs`.

## Cost

None.
