# HANG 2156: a trainer whose batches came in bursts closed no epoch beside helpers

**Narrowed.** It is left where other trainers have done most of the epoch so far, and then leave. An independent test of the round, by a model, found it.

**What a user can do.** Give the loader enough workers that it keeps up, or only one.

## How it showed

One trainer had a slow loader with 16 workers, and five peers only helped. It spent its six contributions short of the target, and the epoch was skipped. `epoch` rose, and no step was taken.

## Cause

After each burst its pace was far too high, so it cut once for each. Its last contribution needed only twice its part, and with no share dealt yet that was the target over all seats, the helpers' too.

## Fix

In `last_top_up`, a trainer also answers for as large a share of what the epoch lacks as it has done of the rest. A lone trainer so keeps its last contribution until that reaches the target.

The first fix asked for twice that share. A test of it, by a model, found that three such trainers then took 67 to 75 s for an epoch, against 52 before and 36 at an even pace. So it is no longer doubled. Two more plays had 51, 77, 50 and 72 s, where the code before had 48 to 78.

The root is the pace, which should be taken over longer than one burst. That has not been tried.

## Tests

`a_lone_trainer_whose_batches_come_in_bursts_closes_its_first_epoch_beside_helpers` in `crates/protocol/tests/hostile/idle_trainers.rs`, and a unit test in `quota.rs`. `so_does_one_whose_fellows_leave_in_mid_epoch` is an expected failure.

## Cost

The pace is as it was, so such a trainer still makes up to six uploads for an epoch.
