# LATE 671: a trainer that had done the whole epoch was handed more batches, which were dropped

**Fixed.**

## How it showed

`test_an_optimizer_drops_only_the_batch_that_is_not_a_number_and_says_so` failed now and then on a busy machine. A lone trainer that stalled once for 0.3 s
computed 23 to 43 batches for a target of 19, in 11 runs of 12.

## Cause

After the stall the forecast asked for a top-up. The trainer was quicker than the forecast, and answered the same request again and again.

## Fix

A peer cuts its top-up as soon as it has the target by itself. It then takes no request for 0.7 s, which is how late a forecast can be.

## Tests

`test_a_lone_trainer_that_stalls_once_is_asked_for_no_more_than_the_target`, and `a_peer_that_has_cut_the_whole_target_tops_up_only_once_the_forecast_can_know_that`.

## Cost

If such a peer's samples are refused, its top-up begins up to 0.7 s later.
