# LATE 881: a look at the loader in the middle of a pass raises late

**Fixed.**

## How it showed

An independent test of the clients saw it once, at aca1f257.
An accelerate loop called `next(iter(loader))` in the middle of a pass. It got `DataSetError` only then, after four epochs.

## Cause

A `Feed` serves one pass at a time. The look began a second, and the first raised at its next draw. accelerate's loops have gone since, but the callbacks of `Trainer` and Lightning were given the same object.
Under Lightning, the batch that followed the look was also handed in with the look's rows.

## Fix

A program finds a `Look` as the training loader. It has the feed's length and settings, and iterates the user's own loader. So it draws no rows from the swarm, and one rank may look alone.
Passes that are independent of each other were the other option, but a look would then have used up rows, and Lightning does not say from which iterator a batch came.

## Tests

`test_a_look_at_the_training_loader_in_mid_pass_changes_nothing`, in `python/tests/test_frameworks.py`, failed before under both frameworks.
