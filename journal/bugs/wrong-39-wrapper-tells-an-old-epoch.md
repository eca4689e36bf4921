# WRONG 39: after `skip()` on Lightning's wrapper, it told an old epoch for good

**Fixed.** `step`, `skip` and `sampler` work on the optimizer itself, whatever they are called on.

## How it showed

A tester of the clients found it at 6e6d27b. After one `skip()` on Fabric's optimizer, that told epoch 3 and its hash while the weights were epoch 11's. A loop that ends on `epoch` or `saved` never ended.

## Cause

The wrapper is a subclass of what it wraps, and forwards reads. So `skip` ran on the wrapper and wrote the turn there, where it hid each later one.

## Fix

The optimizer keeps a weak reference to itself, which the wrapper forwards, and those methods go by that.

## Tests

`test_a_wrapper_that_inherits_skip_and_sampler_goes_on_telling_the_models_epoch`, in `python/tests/test_optimizer.py`, failed before. The tester's script now passes.

## Attacks

A second tester, at c73ec37, found Fabric 2.6.6 sound. Version 2.0.9 copies the optimizer's attributes, and told epoch 0 for good with no `skip()`. The turn is now read from the optimizer itself:
`test_a_wrapper_that_has_copied_the_optimizer_tells_the_models_epoch` failed before.

A third, at cdce093, found versions 2.0.9 of Fabric and Lightning sound, with and without `skip()`.

## Cost

None.
