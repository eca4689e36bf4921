# WRONG 31: after `resize_token_embeddings`, every batch put a wrong gradient into the run

**Fixed.** `step` and `skip` raise if a parameter has been given another shape, or another's memory.

## How it showed

A tester of the clients found it at 0c8a5b6. A volunteer made the `Optimizer`, and then added three tokens to a Hugging Face model. One step warned that the parameters were "restored", and all later batches counted.
The three new rows were loaded with the next tensors' values, and their gradients were added to those tensors'. Updates were wrong by up to 180 times a tensor's own gradient, at every peer.

## Cause

The library keeps the `Parameter` and swaps its `.data`. The fix of [WRONG 12](wrong-12-model-is-not-the-state.md) compared only which objects the parameters are, and shapes were checked once.

## Fix

Each step compares every parameter's shape, strides and address with the last. If one has changed, the checks for shapes and for [shared memory](wrong-02-weights-that-share-memory.md) are made again.

## Tests

`test_so_is_one_that_is_given_another_shape_or_the_memory_of_another`, in `python/tests/test_inputs.py`, failed before in all six forms. The tester's script now ends with that error.

## Attacks

A second tester found no way past it. A model that is resized back trains on.

## Cost

Three more looks at each parameter in each step, beside the hash of its values. If parameters move in memory at every step, 2,000 tensors take 0.37 s a step for 0.1.
