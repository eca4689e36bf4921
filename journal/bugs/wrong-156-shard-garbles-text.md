# WRONG 156: `shard` garbled text

**Fixed.** A file is UTF-8, or has a byte order mark, or is in the named encoding, or is refused.

## How it showed

An independent test of the volunteer's commands found it. `--encoding cp1252`, given for one book, garbled nine that were UTF-8. Thai UTF-16, UTF-32 and a tar file became
control codes.

## Cause

The named encoding came before UTF-8, and unmarked UTF-16 was guessed by its zero bytes.

## Fix

The guess is gone. A file that is all UTF-8 is read so, whatever older encoding is named, and one that is UTF-8 but for some bytes is refused. So is text with a zero
byte, or with over 1% of control codes.

## Tests

`test_a_named_encoding_leaves_utf8_files_as_they_are` and `test_wide_text_with_no_mark_is_refused_until_its_encoding_is_named`, in `python/tests/test_corpus.py`.

## Cost, and what is left

Unmarked UTF-16 needs `--encoding`. With an older encoding each file is read twice. Nothing can tell that a file is in another single-byte encoding than the named one.
