# WRONG 12: the model or the gradient is not the one that is named

**Fixed.** A replaced parameter is refused, a changed one is restored, no signal cuts a load short, and an interrupted step leaves no scale behind.

## How it showed

The review of b89677d found it.
Three ways. After `load_state_dict(assign=True)` the gradients of a private model counted. Ctrl-C during a load left half of each state. After Ctrl-C in `GradScaler.step`, one gradient was 65,536 times too small.

## Cause

Only the old parameters were watched for edits. The load was simply cut short. PyTorch leaves `grad_scale` on an optimizer whose `step` raises, and multiplies the next by it.

## Fix

`step` and `skip` compare the model's parameters with those that it had, and raise. `step` removes the scale when it raises.

A first fix did an interrupted load once more, which a second Ctrl-C could cut short too. And a handler that saved the model without raising, as one for a scheduler's
SIGUSR1 does, saved half of each state after a single signal. Python runs handlers only on the main thread, so a load now runs on another, while the main thread waits in native code
(`call_without_handlers`, in `crates/python/src/lib.rs`). Handlers run once it has ended. Swapping them out for the time would have undone those that other libraries set natively.
A load that raises for another reason is tried up to four times before the exception goes on.

PyTorch does not count a change that is made through `.data` or NumPy. So each step also hashes every parameter, frozen ones too, and compares that with what was loaded.

## Tests

One for each way in `python/tests/test_inputs.py`, which failed before. So did `test_so_does_a_second_interrupt_in_the_same_load`, and
`test_a_signals_handler_sees_only_whole_states_however_many_signals_come_in_a_load`, which sends a real signal after each tensor. Both first reproductions pass.

## Cost

Each step and each `skip` walks the model's modules and reads all its parameters once, and a load does so twice more: 0.24 s a pass for 400 million, on one core of a busy machine.
On another device they are copied to the CPU for that, which was not timed. A change to a narrower float type costs one batch and a warning.

Each load starts a thread, and Ctrl-C waits for the load's end. On a GPU the copies are made on the default stream; no GPU has been tried.
Another thread of the program that reads the model during a `step` can still see a load in progress, as with any optimizer.

## Attacks

Not refused, rightly: `torch.compile` of the model, of one layer and of `step`, before or after the `Optimizer` is made, and a change of type.
The hash brought no warning for a model that joined as `bfloat16`, `float16` or `float64`, with buffers, a frozen tensor and an empty one. It shows the parameters as they are at the step:
a loop that changes them through `.data` and puts the same bits back before then, as sharpness-aware training does, hands in the gradient that it chose to.
