# WRONG 155: `init` signed first weights that were garbage, or random

**Fixed.** A checkpoint must have just the model's tensors.

## How it showed

An independent test of the volunteer's commands found it. An FP8 checkpoint lost its scales, and one whose names began with `_orig_mod.` gave random weights.

## Cause

`quantization_config` was dropped, and missing and unexpected tensors were ignored.

## Fix

All three are refused. `init` also builds the model from the finished charter, and matches it against the charter's tensors with the volunteer's own code. That covers a
file that `weights` names.

## Tests

`test_a_checkpoint_is_refused_if_it_is_quantized_or_has_other_tensors` and `test_weights_that_do_not_fit_the_jobs_model_are_refused`, in
`python/tests/test_job_proofs.py`.

## Cost, and what is left

A checkpoint with a harmless spare head must be saved anew. `init` builds the model twice.

## Attacks

An independent test found that EleutherAI/gpt-neo-125m was refused for the attention masks in its checkpoint. These are now passed over.
Pythia, SmolLM2, distilgpt2 and tiny models of 121 kinds gave the same logits as `from_pretrained`. Llama 4 and Mllama with their vision parts are refused, and must be saved anew.
