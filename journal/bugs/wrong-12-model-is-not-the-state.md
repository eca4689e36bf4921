# WRONG 12: the model or the gradient is not the one that is named

**Fixed.** A replaced parameter is refused, an interrupted load is finished, and an interrupted step leaves no scale behind.

## How it showed

Three ways. After `load_state_dict(assign=True)` the gradients of a private model counted. Ctrl-C during a load left half of each state. After Ctrl-C in `GradScaler.step`, one gradient was 65,536 times too small.

## Cause

Only the old parameters were watched for edits. The load was simply cut short. PyTorch leaves `grad_scale` on an optimizer whose `step` raises, and multiplies the next by it.

## Fix

`step` and `skip` compare the model's parameters with those that it had, and raise. After an exception in a load, the load is done again before the exception goes on. `step` removes the scale when it raises.

## Tests

The last three in `python/tests/test_inputs.py`, which failed before.

## Cost

Each step walks the model's modules. A second Ctrl-C within the same load still cuts it short, until the next step.
