# WRONG 2352: a pretrained model inside a wrapper was trained in `eval()` mode

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

With `get_peft_model(from_pretrained(...))`, or a `ModuleDict` around a pretrained model, every dropout stayed off and BatchNorm tracked no batch.

## Cause

A new wrapper is in training mode whatever it holds, and only the outermost module's flag was read.

## Fix

A part counts as a model if it has all the trained parameters. If one is in `eval()`, the outermost `train()` is called before a batch, so a wrapper's own `train()` can still hold it (`training/modes.py`).
A part with less keeps its mode, as it does in a plain loop that never calls `train()`. It may be a teacher.

## What failed

Tests of each fix, by models, undid two guesses about such a part:

- We took any with a `from_pretrained` and trained parameters for a model. That gave dropout to a teacher that nobody had frozen, and overruled a wrapper's own `train()`.
- We then looked for its parameters in the first loss's graph. Reentrant checkpointing hides them, a compiled loss shows them all, and a tower that few rows use was judged by chance.

## Cost

A program that means to train such a part in `eval()` must set that in its loss function, as the guide says.

## Test

In `python/tests/test_odd_programs.py`: `test_a_pretrained_model_inside_peft_is_trained_in_training_mode`, and the next four.
