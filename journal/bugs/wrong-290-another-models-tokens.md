# WRONG 290: `init` signs shards that another model's tokenizer made

**Fixed.** `init` refuses them.

## How it showed

An independent test of jobs found it. `init` signed distilgpt2 with shards from SmolLM2's tokenizer, and said nothing. The tokens mean other words to the model.

## Cause

`check_rows` in `python/swarmstep/jobs/models.py` compares only the largest token with the size of the vocabulary.

## Fix

The index has a hash of what its tokens stand for, and `init` compares that with the model's own tokenizer. For an older index it loads the tokenizer that the index names, and refuses if that is gone.

## Tests

`test_shards_are_signed_only_if_their_tokens_mean_the_same_to_the_model`, in `python/tests/test_job_proofs.py`.

## Cost, and what is left

If the model comes with no tokenizer, nothing can be compared, and `init` says so. A job with `config` learns its tokens anew, and takes any.

## Attacks

An independent test found that an older index was refused if its tokenizer had a relative path and `init` ran elsewhere. That is now looked for beside the recipe too.
A recipe with both `model` and `weights` was not checked, and now is. The test above covers both.
