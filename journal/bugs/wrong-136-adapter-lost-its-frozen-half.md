# WRONG 136: `export --adapter` left out an adapter's frozen half

**Fixed.** Found by an independent test of the connectors.

## How it showed

With LoRA-FA the file lacked `lora_A`, and loaded as another model.

## Cause

All fixed tensors were taken for the base.

## Fix

Those beside one of peft's `base_layer`s are written, and so are all if the run has only a hash of its base.

## Tests

`python/tests/test_base.py`, `test_what_peft_adds_and_freezes_is_no_part_of_the_base`.

## Cost, and what is left

Such an export fetches the base too. The frozen part of an adapter that is not peft's cannot be told from the base, and needs a full export.
