# WRONG 387: a job computed with the rotary table of the run before

**Fixed.** Each volunteer builds the table from the job's config.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. A Llama job began from an export, with a higher `rope_theta`. Nothing was said, and the sealed step was 97% to 133% off the signed config's.

## Cause

An export has the buffers with `persistent=False` too, and they were loaded over those that the config had built.

## Fix

`init` leaves them out of a language model's job that names its `weights`. A loop of one's own still gets the run's, so that all peers agree, and is warned if its `transformers` config gave others.

## Tests

`test_a_job_that_begins_from_another_configs_weights_has_its_own_rotary_table` and the test after it, in `python/tests/test_job_proofs.py`.
