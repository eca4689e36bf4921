# WRONG 38: behind a wrapper, `GradScaler`'s scale stayed in the gradients

**Fixed.** `step` finds the scale wherever the scaler has put it, and drops a batch that the scaler wrongly takes to be unscaled.

## How it showed

A tester of the clients found it at 6e6d27b. A loop gave its own scaler a wrapper of the optimizer: one with a `__getattr__`, or Lightning's or Fabric's. Gradients 65,536 times too large were sealed and saved with no warning,
and an exported weight was -1310.72 for -0.02. Those frameworks' own scalers, and Accelerate, were sound.

## Cause

The scaler reads through the wrapper that the optimizer will divide by the scale itself. It then writes the scale on the wrapper, where `step` did not look.

## Fix

`step` looks up the stack for `GradScaler.step`, and reads there whether the gradients are still scaled, and whether they overflowed (`_scaling` in `python/swarmstep/training/optimizer.py`).

## Tests

`test_so_it_does_if_it_is_given_a_wrapper`, in `python/tests/test_optimizer.py`, failed before in the two forms that leave the division to `step`. The tester's script now gives -0.02 with each wrapper.

## Attacks

A second tester, at c73ec37, got the right weights under real overflows, with each of those wrappers and under `torch.compile`. But a caught Ctrl-C left a scale on the wrapper, and a loop that called `unscale_`
for the next batch had it divided twice. The scaler's own record now decides: `test_a_scale_that_an_interrupt_has_left_on_a_wrapper_is_not_divided_by` failed before.

A wrapper that forwards no attributes never passes on a step that the scaler skips. The next step then raises, as for any batch that is left out without `skip()`. No wrong weight was saved.

A third, at cdce093, found that this raised for a scaler that is disabled: `test_a_scaler_that_is_disabled_may_be_given_one_too`. And after a caught Ctrl-C behind a wrapper that forwards nothing, the scaler took the next gradient
to be unscaled already. A `step` that raises now tells it otherwise: `test_after_an_interrupt_behind_a_wrapper_that_forwards_nothing_the_next_gradient_is_unscaled`. Both failed before. Only torch 2.16 was tried.

A fourth tester, at 4fb538e, sent about 450 interrupts at random to each of several loops. Only a loop that gave its own scaler a wrapper that forwards nothing, such as Accelerate's, took wrong steps: 18 in 914 interrupts.
One that comes inside `GradScaler.step` and outside ours leaves the scaler believing that it has unscaled the next gradient. By reading, PyTorch's optimizers fare the same.

`zero_grad` now notes which records the scaler has, and a step that comes with one of those is dropped (`_doubt_the_scaler`). So is the first step with any scaler, if it comes unscaled, since nothing was noted before it.
`test_so_it_is_if_the_interrupt_came_in_the_wrappers_own_code` and `test_and_if_it_came_before_the_wrapper_had_passed_the_step_on` failed before.

A first form of that, 9ee2906, took the note in a hook on the backward pass, and only behind such a wrapper. A fifth tester got exact weights from nine loops, but one that made a new scaler for every batch counted nothing.
A sixth got scaled gradients saved with `autograd.grad`, and with no wrapper in a loop that calls `unscale_` only now and then. `test_a_loop_may_make_a_new_scaler_for_each_batch` and `test_and_if_it_came_after_the_loop_itself_had_unscaled` failed before.

A seventh, at cc7b9a9, found no wrong epoch in those loops, and the expected weights with clipping, two optimizers, Accelerate, Lightning and `transformers`. But only the last scaler was noted, so loops with several took 23 wrong steps in 1,534 interrupts.
Now every living scaler is. A new one is believed only if the last is gone and no interrupt has come since: `test_and_if_the_last_step_was_another_scalers` failed before. Those loops then took none in 2,186.

An eighth, at 88a36c4, got 112 right epochs and no wrong one from such loops under 1,500 interrupts, and the right weights from twelve sound loops.

## Cost

A walk up the stack in each step. It rests on two names in that method and on the scaler's private records, which the tests hold. As with PyTorch's fused optimizers, a wrapper that clips gradients sees them scaled unless the loop has called `unscale_`.

A loop that calls `unscale_`, or has a wrapper that forwards nothing, may lose each scaler's first batch, and so every batch if it makes a new scaler for each while the last is still alive. One that calls `zero_grad` after `unscale_` and then sets gradients of its own counts none, and is warned.
A loop that catches an interrupt must call the optimizer's `zero_grad`, as its guide says. The model's does not do.
