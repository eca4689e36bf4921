# HANG 257: a run from a published file refused the file's own model

**Narrowed.** Found by an independent test of the clients and connectors.

## How it showed

`init` signed runs on the files of Pythia, ViT and Mixtral, and every volunteer was refused.

## Cause

transformers renames and fuses tensors as it loads them.

## Fix

Plain renamings are read from the model's own conversions.

## Tests

`python/tests/test_published.py`, `test_a_file_may_have_names_that_transformers_changes_as_it_loads`.

## Cost, and what is left

A model that fuses or splits tensors, as Mixtral does, is still refused, and only after `init`. The error and the guide say to begin from `save_weights`.
