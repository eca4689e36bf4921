# WRONG 12: the model or the gradient is not the one that is named

**Narrowed.** A replaced parameter is refused, a changed one is restored, an interrupted load is finished, and an interrupted step leaves no scale behind. A load that is interrupted twice is not finished.

## How it showed

The review of b89677d found it.
Three ways. After `load_state_dict(assign=True)` the gradients of a private model counted. Ctrl-C during a load left half of each state. After Ctrl-C in `GradScaler.step`, one gradient was 65,536 times too small.

## Cause

Only the old parameters were watched for edits. The load was simply cut short. PyTorch leaves `grad_scale` on an optimizer whose `step` raises, and multiplies the next by it.

## Fix

`step` and `skip` compare the model's parameters with those that it had, and raise. After an exception in a load, the load is done again before the exception goes on. `step` removes the scale when it raises.

PyTorch does not count a change that is made through `.data` or NumPy. So each step also hashes every parameter, frozen ones too, and compares that with what was loaded.

## Tests

One for each way in `python/tests/test_inputs.py`, which failed before.

## Cost

Each step and each `skip` walks the model's modules and reads all its parameters once, and a load does so twice more: 0.24 s a pass for 400 million, on one core of a busy machine.
On another device they are copied to the CPU for that, which was not timed. A change to a narrower float type costs one batch and a warning.

## Attacks

Not refused, rightly: `torch.compile` of the model, of one layer and of `step`, before or after the `Optimizer` is made, and a change of type.
The hash brought no warning for a model that joined as `bfloat16`, `float16` or `float64`, with buffers, a frozen tensor and an empty one. It shows the parameters as they are at the step:
a loop that changes them through `.data` and puts the same bits back before then, as sharpness-aware training does, hands in the gradient that it chose to.

## What is left

A second Ctrl-C within the same load still cuts it short. The model then has half of each state until the next `step` or `skip`, so a handler that saves it saves a model that no epoch names.
Nothing that is computed on it counts. No fix was tried. The expected failure is `test_so_does_a_second_interrupt_in_the_same_load`.
