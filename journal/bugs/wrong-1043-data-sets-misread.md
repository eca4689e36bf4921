# WRONG 1043: `shard` took in test splits, cards and Git LFS pointers

**Fixed.** It reads Parquet, Arrow, JSON and CSV, packed or not, by a named column. It skips held-out splits and cards, and refuses pointers.

## How it showed

A cloned data set's pointers, its README and its `test.jsonl` went into the shards unsaid. Parquet and `.zst` were refused with advice about encodings, and over 10,000 shards went in one folder, which the model hub refuses.

## Cause

It knew folders of books, and not data sets. We read with pyarrow and the standard library, and not with `datasets`, which would have bypassed the checks of encodings and guesses splits from books' titles too.

A first user found two more of the kind. A TSV with no quoting lost records where a text began with a quote: five became two. A file in which every line has the header's tabs, and some line is no quoted record, is now read
as it stands. And the `cache-*.arrow` that `map` leaves in a saved data set was read as more documents.

## Tests

`python/tests/test_data_sets.py`.
