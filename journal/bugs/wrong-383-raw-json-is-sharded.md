# WRONG 383: `shard` took JSON lines under another suffix for text

**Fixed.** They are refused.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. From a pipe, or from `x.jsonl.00`, the keys and escapes went into the shards.

## Cause

Only the suffix was looked at.

## Fix

A file with none of the three known suffixes is refused if it begins with an object that has a `"text"`.

## Tests

`test_records_under_another_suffix_are_not_taken_for_text`, in `python/tests/test_corpus.py`.
