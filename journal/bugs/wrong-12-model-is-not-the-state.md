# WRONG 12: the model or the gradient is not the one that is named

**Narrowed.** A replaced parameter is refused, an interrupted load is finished, and an interrupted step leaves no scale behind; a change through `.data` is not seen.

## How it showed

Three ways. After `load_state_dict(assign=True)` the gradients of a private model counted. Ctrl-C during a load left half of each state. After Ctrl-C in `GradScaler.step`, one gradient was 65,536 times too small.

## Cause

Only the old parameters were watched for edits. The load was simply cut short. PyTorch leaves `grad_scale` on an optimizer whose `step` raises, and multiplies the next by it.

## Fix

`step` and `skip` compare the model's parameters with those that it had, and raise. After an exception in a load, the load is done again before the exception goes on. `step` removes the scale when it raises.

## Tests

One for each way in `python/tests/test_inputs.py`, which failed before.

## Cost

Each step walks the model's modules. A second Ctrl-C within the same load still cuts it short, until the next step.

## Attacks

Not refused, rightly: `torch.compile` of the model, of one layer and of `step`, before or after the `Optimizer` is made, and a change of type.

## What is left

PyTorch does not count a change that is made through a parameter's `.data`. That peer's gradients are of its own model until the next state is loaded, and they count.
Seeing it would take a pass over all the parameters at each step, which has not been tried. The expected failure is `test_a_parameter_that_is_changed_through_its_data_is_noticed`.
