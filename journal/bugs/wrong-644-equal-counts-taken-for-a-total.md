# WRONG 644: counts that were equal by chance were taken for their step's total

**Fixed.** The step weighs by their sum.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/wrong_644_equal_counts_halve_an_accumulated_step.py` at c82c81d5).
A loop accumulated two masked means and halved the gradient. Whenever the two counts were equal the step weighed half, and updates were up to 24% off.

## Cause

Undivided sums with one divisor were always taken for parts of one mean.

## Fix

They are not if the loop has divided the gradient by their number, or if an earlier step's divisors have differed.

## Tests

`test_counts_that_are_equal_by_chance_are_not_taken_for_the_steps_total`, in `python/tests/test_accumulation.py`, which failed before.

## Cost

None.
