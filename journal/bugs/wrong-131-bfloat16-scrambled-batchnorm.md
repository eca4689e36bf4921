# WRONG 131: bfloat16 scrambled BatchNorm's statistics

**Fixed.** Found by an independent test of the Python client.

## How it showed

At momentum 0.01 the running variance was 70% to 80% off.

## Cause

The batch's statistic was worked out from the float32 state, though the layer had begun from its rounding. That multiplied the rounding by 100.

## Fix

Working it out from the rounded state was not enough: the error was still 55%, as the layer's result is rounded too. So in a narrow type a hook measures the
input's statistics in float32, and those count as far as rounding explains the difference. That costs one more pass over the layer's input.

## Tests

`python/tests/test_buffers.py`, `test_the_rounding_of_a_state_to_bfloat16_is_not_taken_for_a_batchs_statistic`.
