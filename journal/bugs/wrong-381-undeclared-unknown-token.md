# WRONG 381: `shard` missed an unknown token that only tokenizer.json names

**Fixed.** It is counted like any other.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. With a home-made tokenizer 77% of the tokens were `[UNK]`, and nothing was said.

## Cause

`transformers` knows the unknown token only from its own config.

## Fix

`shard` also asks the tokenizer's model.

## Tests

`test_a_tokenizer_that_would_lose_the_text_is_refused`, in `python/tests/test_corpus.py`.
