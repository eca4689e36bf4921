# HANG 385: `init` refused a model whose code freezes a parameter

**Fixed.** It stays frozen.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. A job with an AFMoE checkpoint as its `model` was refused, with the advice to ask the organiser.

## Cause

`from_pretrained` unfreezes every parameter, and a volunteer builds the model from its config.

## Fix

The loaded model freezes what the built one does.

## Tests

`test_what_a_models_code_freezes_stays_frozen_in_its_loaded_weights`, in `python/tests/test_job_proofs.py`.
