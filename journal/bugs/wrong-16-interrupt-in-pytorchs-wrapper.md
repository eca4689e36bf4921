# WRONG 16: after a caught Ctrl-C, the next batch could be sealed with a wrong gradient

**Fixed.**

## How it showed

A tester of the Python client found it at 3e1efd7, on real processes. A loop caught `KeyboardInterrupt` around its step and went on. After about one interrupt in 150 the next update was wrong. With a `GradScaler`, a batch
counted with a gradient 65,536 times too small. With `step(samples=N)` and no `zero_grad()`, two batches' gradients counted as one batch's.

## Cause

[WRONG 12's fix](wrong-12-model-is-not-the-state.md) cleaned up inside `step`. PyTorch wraps that method, so an interrupt in its wrapper, or in `GradScaler.step` just before, passed the clean-up by.
The scaler then multiplied its next scale by the one that it had left on the optimizer. `skip` had no clean-up.

## Fix

The clean-up is now outside PyTorch's wrapper, and around `skip` too. `grad_scale` can be set but not read, so the scaler never finds an old one.

## Tests

In `python/tests/test_inputs.py`, each of which failed before: `test_a_step_that_is_interrupted_in_pytorchs_wrapper_clears_its_gradient`, `test_an_interrupted_skip_clears_its_gradient`,
and `test_a_grad_scaler_that_is_interrupted_just_before_the_step_does_not_scale_the_next_twice`.

## Attacks

A second tester played the first scripts again. With the scaler, none of 178 seals was wrong. Without sampler or `zero_grad()`, 1 of 168 still was, where it had been 9 to 11: that interrupt came as `step` was
entered, before its first line. No code of ours can tell that from one just before the call. With the `zero_grad()` that the guide now asks of a loop that catches Ctrl-C, none of 333 was wrong.

## Cost

A loop cannot set a `grad_scale` of its own beside a `GradScaler`: the scaler's replaces it. An interrupt that comes before `step` has begun, in `backward()` or in the scaler, leaves the gradients as in
any PyTorch loop. With the sampler the next step is then refused. Without it, the loop must call `zero_grad()`.
