# WRONG 154: `shard` turned all the text into token 0

**Fixed.** A tokenizer that would lose text is refused.

## How it showed

An independent test of the volunteer's commands found it. With a model's folder that had no tokenizer, 1,000,000 letters became 312 rows of token 0, and a run trained on
them.

## Cause

transformers makes an empty tokenizer from a config alone, and `shard` did not look at what it gave.

## Fix

`jobs/tokenizing.py` refuses a tokenizer that has only special tokens, one that drops a letter or a digit of the text, and one whose tokens are over a tenth unknown.
Fewer unknown ones are counted and said. `init` refuses shards of only token 0.

## Tests

`test_a_tokenizer_that_would_lose_the_text_is_refused`, in `python/tests/test_corpus.py`.

## Cost, and what is left

A tokenizer may still change case or blanks, or drop punctuation, if it was made to.

## Attacks

An independent test found that a tokenizer with no token for the unknown dropped signs, line ends and single bytes of a letter, unsaid. A broken letter is now refused, and dropped signs are named.
