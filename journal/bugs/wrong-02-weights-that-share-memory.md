# WRONG 2: weights that are tied by sharing memory train as two

**Fixed.** Such a model is refused, by `save_weights` and by `Optimizer`.

## How it showed

The review of b89677d found it.
An autoencoder with `decoder.weight = nn.Parameter(encoder.weight.t())` reached a loss of 0.11 in PyTorch, and of 4.40 as exported from a run.

## Cause

Ties were found by `id()` alone. The run stepped two tensors, and both were loaded into one memory.

## Fix

`weights._shared_memory` finds distinct tensors that overlap, by the byte, if either is trained, and trained tensors that overlap themselves. Disjoint views of one buffer stay allowed.

## Tests

Three tests in `python/tests/test_inputs.py`. The two that demand a refusal failed before.

## Cost

Such a model must use one `Parameter` in both places, and transpose it in `forward`.

## Attacks

Not refused, rightly: an LSTM whose weights are views of one vector, channels-last weights, weight and spectral norms, and a tied `Parameter`.
Memory that comes to be shared through `.data` after the `Optimizer` is made is not seen, like any change made through `.data`.
