# HOLE 104: a config got `attn_implementation` past the filter

**Fixed.** A job keeps only declared fields and plain numbers.

## How it showed

An independent test that followed up earlier leads found it. `attribute_map` renamed a harmless key, and its value reached transformers. No code was shown to load.

## Cause

The filter was a list of dangerous names.

## Fix

`jobs/configs.py` lets no key replace a part of the config's class. The class reads the config once, for its older spellings. The model is built from a second reading, of
the fields that each class declares, other numbers, and six named keys that models read. A part that timm would build is refused, and `init` loads no kernels.

## Tests

`test_no_undeclared_text_reaches_a_model_at_any_depth`, in `python/tests/test_job_proofs.py`.

## Cost, and what is left

If a later transformers reads other undeclared text, a job will not carry it.
