# WRONG 130: other text passed for another folder

**Fixed.** Found by an independent test of the Python client.

## How it showed

Rows with another prompt passed the fingerprint, since the prompt ended in `</s>`.

## Cause

All that the rows shared before a slash was taken for folders, and left out.

## Fix

A fingerprint keeps pieces that have markup. If what is left out may be words, the rows pass only with a warning, as they do with an older fingerprint or none.

## Tests

`python/tests/test_fingerprint.py`, `test_another_prompt_does_not_pass_for_another_folder`.

## Cost, and what is left

One word before a slash cannot be told from a folder.
