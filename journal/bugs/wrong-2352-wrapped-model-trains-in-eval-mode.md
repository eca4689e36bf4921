# WRONG 2352: a pretrained model inside a wrapper was trained in `eval()` mode

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

With `get_peft_model(from_pretrained(...))`, or a `ModuleDict` around a pretrained model, every dropout stayed off and BatchNorm tracked no batch.

## Cause

A new wrapper is in training mode whatever it holds, and only the outermost module's flag was read.

## Fix

A part counts as a model if it has all the trained parameters, or has some and a `from_pretrained`. Each such model in `eval()` is put in training mode before a batch. A part that is wholly frozen keeps its mode, as it may be a teacher. A warning was not chosen, as the usual LoRA program would still be wrong.

The first fix overruled a wrapper whose own `train()` keeps a part in `eval()`, and gave dropout to a teacher that nobody had frozen. A test of it, by a model, found both.
Now only the outermost `train()` is called, and a part that the first loss gives no gradient goes back to `eval()` (`training/modes.py`).

## Cost

A program that means to train such a part in `eval()` must set that in its loss function, as the guide says.

## Test

In `python/tests/test_odd_programs.py`: `test_a_pretrained_model_inside_peft_is_trained_in_training_mode`, and the next three.
