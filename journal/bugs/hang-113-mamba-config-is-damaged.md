# HANG 113: `init` damaged a Mamba-2 config, and signed it

**Fixed.** The charter keeps infinity, and `init` builds from what it signs.

## How it showed

An independent test of the volunteer's commands found it. Every `train` failed on `time_step_limit`.

## Cause

transformers writes infinity as `{"__float__": "Infinity"}`, and the filter dropped keys that begin with `_`.

## Fix

That form is decoded, and declared fields are kept whatever their names. In the sweep of [WRONG 153](wrong-153-jobs-that-learn-no-next-token.md) this mended five kinds.

## Tests

`test_the_charter_keeps_infinity_private_fields_older_spellings_and_undeclared_numbers`, in `python/tests/test_job_proofs.py`.

## Cost, and what is left

Such a run that is signed already must be made again. Nobody could train it.
