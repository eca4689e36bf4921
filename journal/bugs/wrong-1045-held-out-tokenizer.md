# WRONG 1045: `--held-out` compared tokenizers by their names

**Fixed.** An index has a hash of its whole tokenizer. Older ones are compared by their hashes of the vocabulary.

## How it showed

After a tokenizer was retrained in its folder, the dashboards showed the loss of tokens that meant other things. The same tokenizer under another path was refused.

## Cause

The older hash covers only the tokens up to the largest in its own text, so two indexes could not be compared by it alone.

## Tests

`test_held_out_shards_are_compared_by_what_their_tokens_mean_and_not_by_a_name`, in `python/tests/test_data_sets.py`.
