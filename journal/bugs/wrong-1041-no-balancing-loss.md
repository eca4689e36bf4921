# WRONG 1041: a job left out its config's balancing loss

**Fixed.** `init` tries each term of the config with two weights, and turns on those that move a gradient. It names the others, and fixes the tensors that get no gradient.

## How it showed

A `router_aux_loss_coef` of 1,000 did not reach the routers, and nothing said so.

## Cause

transformers adds that loss only if `output_router_logits` is set, and published configs leave it off. Llama 4's config has the weight, and its model no such term, so reading the config would not do.

## Tests

`test_a_mixtures_balancing_loss_reaches_its_routers_but_not_its_held_out_loss` and the three after it, in `python/tests/test_job_proofs.py`.
