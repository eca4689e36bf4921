# WRONG 388: a job took quantized `weights` for frozen ones

**Fixed.** `init` refuses them, and weights with a tensor to spare.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. The raw integers of an int8 checkpoint became the model's matrices, and its scales went unused.

## Cause

Only a job's `model` was checked, and not the run's own `weights`.

## Fix

The file's types are checked, and so is that the model uses each trained tensor.

## Tests

`test_weights_that_are_quantized_or_have_a_tensor_to_spare_are_refused`, in `python/tests/test_job_proofs.py`.
