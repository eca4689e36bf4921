# WRONG 640: a sum over all ranks' tokens weighed once for each rank

**Fixed.** Each rank weighs by its share of that count.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/wrong_640_global_token_mean_doubles_a_peers_weight.py` at c82c81d5).
A job of two ranks made its loss as `sum / all_reduce(tokens) * world_size`. Beside a volunteer with one rank it weighed double, and updates were up to 32% off. With accumulation it weighed four times, and they were 53% off.

## Cause

Each rank took the divisor for its own count, and rank 0 added those up.

## Fix

If a divided sum is multiplied by the number of ranks, its divisor is compared with the number of labels in the sum. One that is larger is the count of all ranks. One that is equal is the rank's own. Any other is refused.

Under `Trainer`, `num_items_in_batch` is the rank's own. A `compute_loss` that multiplied by the ranks all the same had its gradient doubled on two, and is now refused.

## Tests

`test_a_rank_that_divides_by_all_ranks_labels_weighs_by_its_share_of_them`, in `python/tests/test_accumulation.py`, which failed before, and `test_a_trainers_loss_that_is_multiplied_by_the_ranks_is_refused`, in `test_distributed.py`.

## Cost

Compiled code does not show the labels in a sum, and a mask may hide them. Unless it passes `num_items_in_batch`, such a loop must give `weight`, as all ranks' count over their number.
