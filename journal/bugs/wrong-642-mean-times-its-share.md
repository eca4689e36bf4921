# WRONG 642: a mean that the loop multiplied by its tokens weighed by them again

**Fixed.** It is refused.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/wrong_642_mean_times_its_share_is_weighed_twice.py` at c82c81d5).
With `loss * tokens / CONSTANT`, or on two ranks with `loss * own * world_size / everyones`, updates were 30 to 41% off.

## Cause

Only a factor of exactly the tokens over the rows was refused, and only in a step of one pass.

## Fix

A step's count over its coefficient is what the loop has really divided by. It is refused if that stays the same, or the same share of the places, through four different coefficients. On several ranks it is also refused if that, times the ranks, is a whole number through six.
A loop that multiplies each mean by its count, and then divides the gradient by their sum, is sound. It was exact at 31daad28 and refused at aca1f257, and is now exact again.

## Tests

`test_a_mean_that_the_loop_has_weighed_by_its_labels_is_refused`, in `python/tests/test_accumulation.py`, which failed before. So did `test_unless_it_then_divides_the_gradient_by_them_all`.

## Cost

The batches before the refusal have counted. Fewer could agree by chance with a sound loop's schedule.
