# WRONG 704: all ranks' count still weighed on each, unless the factor came last

**Narrowed.** A cross-entropy in code that is not compiled is weighed rightly, or refused before a step counts.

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

Compiled code shows neither a factor before the division nor the labels in a sum, and a mask hides the labels too. With no factor in sight, such a loss looks like one whose ranks have equal counts of their own.
`test_a_compiled_sum_times_the_ranks_over_their_count_weighs_by_its_share`, in `python/tests/test_accumulation.py`, is expected to fail.
