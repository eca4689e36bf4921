# HANG 670: trainers of an uneven pace stalled for 40 s, and the epoch was skipped

**Fixed.**

## How it showed

We found it while we traced [LATE 671](late-671-batches-beyond-the-target.md). One trainer took 3 ms for most batches, and waited half a second before one in ten, as for a slow loader.
With default settings and no fault, `step()` blocked for 38 s within the first six epochs in four real runs of four, and that epoch's batches were thrown away.

## Cause

A peer cuts a contribution when the forecast says that time is up, and may cut six in an epoch. A trainer that is behind its forecast cuts too little, and is asked for a top-up.
Nothing kept the sixth from being too small as well.

## Fix

A peer's last contribution has what the epoch lacks. In a large swarm it stops at twice the peer's part of the epoch, so that no one machine has to fill the gap.

## Tests

`trainers_of_a_fitful_pace_do_not_run_out_of_contributions` in `crates/protocol/tests/hostile/overshoot.rs`. Its twelve swarms skipped 95 epochs beside the 1,200 that they closed, and now skip none.
With a part that went only by the seats and by what the peer had cut, a lone trainer among helpers still skipped three. So the share that it was dealt counts too.

## Cost

An epoch in which every trainer has cut five contributions waits until one has made up the gap, or all have done twice their parts.
Two such trainers still make an epoch of up to 130 samples for a target of 80. It was 140 before: see [the overshoot](../overshoot.md).
Such epochs may have become more frequent. With three real trainers whose paces changed thirtyfold every 3 s, 18 epochs of 88 were over the bound, and 8 of 90 at aca1f257. The largest had 400 and 388 samples, for a target of 300.
