# WRONG 704: all ranks' count still weighed on each, unless the factor came last

**Fixed.** [A loss function that makes a collective call is refused](../minimize.md), whatever it does with the result.

## The fix

Each rank states its own count. The tests are `with_losses_that_are_refused_first`, in `python/tests/test_distributed.py`, and the case named WRONG 704 of `test_a_faulty_loss_is_refused_before_any_wrong_update`, in `python/tests/test_losses.py`.

The rest of this page is about the code at c82c81d5, which has been deleted.

## How it showed

An independent test of the fixes to batch weights found it.
With `sum * world_size / all_tokens`, or with the gradients multiplied afterwards, two ranks weighed double. With no factor, all 10 updates were halved too.

## Cause

The fix of [WRONG 640](wrong-640-all-ranks-count-weighs-on-each.md) saw only a factor after the division.

## Fix

A factor before the division is read too. And if each rank's weight is the sum of all ranks' labels, the step is dropped, and the fifth is refused.

## Tests

`test_the_number_of_ranks_may_come_before_the_division`, in `python/tests/test_accumulation.py`, and `test_ranks_that_each_weigh_by_the_count_of_all_are_refused_before_a_step_counts`, in `test_distributed.py`, which failed before.

## What is left

Some sums do not show how many values count: a masked one in compiled code, and one whose values were reduced before. With no factor in the loss, that looks like ranks whose own counts are equal, as with packed rows.
`test_a_compiled_masked_sum_over_all_ranks_count_is_doubted`, in `python/tests/test_accumulation.py`, is expected to fail.
