# WRONG 110: a wrapped model weighed double

**Fixed.** Found by an independent test of the Python client.

## How it showed

Under `torch.compile`, peft or `DataParallel` a volunteer had twice its weight, and updates were 30% off. LoRA with accumulation was up to 120% off.

## Cause

A wrapper returns its model's own loss tensor, and the hooks of both counted it.

## Fix

The count is read from the loss that was differentiated. A call only marks its loss, and the innermost mark stays. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases with a wrapper, `lora` and `prompt`.
