# HANG 101: LoRA for classification, with `base=`, refused everybody

**Fixed.** Found by an independent test of the connectors.

## How it showed

A volunteer with the organiser's code and files was told that its base had other values.

## Cause

peft keeps a frozen copy of the new, random head, which was hashed with the base.

## Fix

What peft adds stays in the run, and out of the hash.

## Tests

`python/tests/test_base.py`, `test_what_peft_adds_and_freezes_is_no_part_of_the_base`.

## Cost, and what is left

The state holds that copy. Another frozen layer that begins at random, such as a pooler that the file lacks, is still refused, and the error names that cause.
