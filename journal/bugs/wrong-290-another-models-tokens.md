# WRONG 290: `init` signs shards that another model's tokenizer made

**Open.** Give `shard` the same name as `--tokenizer` that the job has as `model`.

## How it showed

An independent test of jobs found it. `init` signed distilgpt2 with shards from SmolLM2's tokenizer, and said nothing. The tokens mean other words to the model.

## Cause

`check_rows` in `python/swarmstep/jobs/models.py` compares only the largest token with the size of the vocabulary.

## A likely fix

Put a hash of the vocabulary in the index, and compare it with that of the model's tokenizer. Names will not do, since one tokenizer has many. This has not been tried.

## Tests

`test_shards_of_another_tokenizer_than_the_models_are_not_signed_unsaid`, in `python/tests/test_job_proofs.py`, is expected to fail.
