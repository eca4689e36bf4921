# WRONG 2358: a loss that is an `nn.Module` never got `epoch`

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

With `forward(self, model, batch, epoch=0)` a scheduled term stayed off for the whole run. So it did behind a decorator without `wraps`.

## Cause

The signature that was read was `(*args, **kwargs)`.

## Fix

A module's `forward` is read. Any other function with both stars is given `epoch`, unless its first call refuses that keyword.

## Cost

Such a wrapper may be called once in vain.

## Test

In `python/tests/test_odd_programs.py`: `test_a_loss_that_is_a_module_or_is_wrapped_gets_the_epoch`.
