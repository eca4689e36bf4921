# WRONG 382: `shard` read UTF-8 as UTF-16

**Fixed.** Such a file is read rightly, or refused.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. With `--encoding utf-16-le`, a UTF-8 book that ended in some control codes became noise. So did plain text that had been appended to a UTF-16 file, with no option.

## Cause

One block could decide a whole file's encoding, and any two bytes of ASCII are a letter of UTF-16.

## Fix

The whole file is judged. Text that was read as UTF-16 is refused if its bytes spell six words of ASCII in a row.

## Tests

`test_utf8_is_never_read_as_utf16` and the test after it, in `python/tests/test_corpus.py`.

## Cost, and what is left

A file that its mark calls UTF-16 is believed if what was appended has no six such words.
