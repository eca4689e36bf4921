# HANG 257: a run from a published file refused the file's own model

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

`init` signed runs on the files of Pythia, ViT and Mixtral, and every volunteer was refused.

## Cause

transformers renames and fuses tensors as it loads them.

## Fix

Plain renamings are read from the model's own conversions. For fused experts, `fused.py` has those conversions take apart a tensor whose values are their own places. That shows where each of the file's tensors lies in the parameter.

## Tests

`python/tests/test_published.py`, `test_a_file_may_have_names_that_transformers_changes_as_it_loads` and `test_a_file_may_have_experts_that_transformers_fuses_as_it_loads`.

## Cost, and what is left

While it joins, a trainer needs a few more copies of one layer's experts. A model that splits tensors, or fuses others than experts, is still refused, and only after `init`. The error and the guide say to begin from `save_weights`.

## Attacks

An independent test found that fused experts were still refused inside a module of the loop's own, as Lightning needs. That is mended (`test_a_module_of_the_loops_own_may_hold_a_model_with_fused_experts`).
Some twenty families with experts trained and exported exactly, and Mixtral did so when compiled, checkpointed or with frozen experts. It also trained exactly on two ranks.
