# WRONG 2202: under a framework, gradient edits had no effect

**Fixed.** Found by an independent test that followed up earlier leads, by a model.

## How it showed

A Lightning module masked gradients in `optimizer_step`, and the masked values were trained. A penalty's backward pass in `on_before_backward` moved nothing. Neither got a warning, and three other hooks got only that.

## Cause

Hooks found no gradients, and were known by a list of their names.

## Fix

Hooks find the batch's gradient, as a tensor that is copied when it is first touched (`python/swarmstep/frameworks/shown_gradient.py`). At the framework's step, and before the next batch, what they have left is compared with it.
A difference raises `LossError`. Counts of writes would not do: `.data` bypasses them, and `clip_grad_norm_` with no limit, which only measures, writes.

## Tests

`python/tests/test_gradient_hooks.py`, all of which failed before.

## Cost

A batch's gradient stays in memory until the framework's step, and a hook that reads it costs two copies. The batch before the first edit has been handed in by then. It is the loss's true gradient.
