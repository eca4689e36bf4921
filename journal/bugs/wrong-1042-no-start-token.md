# WRONG 1042: shards lacked the start token

**Fixed.** Documents are framed as the tokenizer frames a text. Older shards still work, and `init` says what they lack.

## How it showed

With a tokenizer like Llama's or Gemma's, the shards had end tokens and no start token.

## Cause

`shard` encodes a long file in pieces, and so asked for no special tokens.

## Tests

`test_documents_are_framed_by_the_tokenizers_own_template`, in `python/tests/test_data_sets.py`.
