# LATE 1501: one epoch's second uploads caused the next one's

**Narrowed.** On some seeds second uploads still reach a third epoch, which has not been traced. The fix holds where epochs are planned, which needs a codec with several formats and version 3003.

## How it showed

In the simulator, once an epoch had fallen short after everybody had cut, the next ones took up to twice their time, often until the run's end.

## Cause

Beside a large state a trainer has one accumulator. To top up, it sets the next epoch's samples aside, and it offered those as soon as that epoch began. From then on it counted as having cut,
so all else that it computed for that epoch was a top-up, for which it set the one after aside.

## Fix

What was set aside waits for the rest of its epoch's samples, and top-ups are asked for only when they are needed. [The journal](../honest-forecasts.md) has the figures.

## Tests

`one_epochs_second_uploads_do_not_cause_the_next_ones`, in `crates/lab/tests/uneven.rs`. `nor_do_they_on_other_seeds`, beside it, is an expected failure.
