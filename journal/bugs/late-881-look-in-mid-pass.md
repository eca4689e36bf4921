# LATE 881: a look at the loader in the middle of a pass raises late

**Open.** **No test reproduces it.** No fix has been tried.

**What a user can do.** Give the look a DataLoader of its own.

## How it showed

An independent test of the clients saw it once, at aca1f257.
An accelerate loop called `next(iter(loader))` in the middle of a pass. It got `DataSetError` only then, after four epochs.

## Cause

A sampler serves one iterator at a time. The look begins a second, and the first raises at its next draw. This was read from the code, and not checked.
