# HOLE 105: `init` unpickled a file that an index named

**Fixed.** swarmstep reads the safetensors files itself.

## How it showed

An independent test of the volunteer's commands found it. `model.safetensors.index.json` named `part.bin`, whose values became the first weights.

## Cause

`use_safetensors=True` chooses only the index.

## Fix

transformers gets the tensors, and never the model's name or folder. A model with an adapter is refused.

## Tests

`test_an_index_may_name_only_safetensors`, in `python/tests/test_job_proofs.py`.

## Cost, and what is left

A model on the hub needs safetensors in its main branch.
