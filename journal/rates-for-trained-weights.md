# Rates for trained weights

**The problem.** For a large model `init` said to use Muon and leave out `lr`, whatever the weights. That rate is for training from scratch. So was AdamW's default.

## The trial

distilgpt2 was trained on GCIDE in one process: 40 steps of 8 rows of 64 tokens, ten of them warm-up, with `clip_norm = 1`. Muon is `bench/muon.py`. The other text is the GPL, and shows what the model forgets. One run each:

| | held-out GCIDE | other text |
| --- | --- | --- |
| at the start | 5.17 | 3.90 |
| AdamW, 0.001 | 3.72 | 5.10 |
| **AdamW, 0.0001** | 3.47 | 4.20 |
| Muon, 0.02 | 3.60 | 5.28 |
| Muon, 0.003 | 3.46 | 4.30 |
| **Muon, 0.002** | 3.63 | 4.18 |
| Muon, 0.001 | 4.01 | 4.00 |

The rates for training from scratch forget far more, and learn less than lower ones. With Muon, 0.003 learns as much as AdamW, and 0.002 forgets as little. Real runs are longer than 40 steps, so we took the lower. Larger models, and a swarm's late gradients, were not tried.

## What we chose

The defaults follow the weights, since advice alone leaves the trap in place. AdamW's changes only in a job. With a loop of their own people expect PyTorch's, and `init` advises instead.

| how `init` could know | |
| --- | --- |
| A key in `run.toml` | Whoever would set it knows to set `lr` |
| A mark from `save_weights` | It cannot tell either: a model from a config and one from a checkpoint look alike |
| The job's `model`, or else norm layers whose gains differ | Chosen. Gains all begin equal. A trained model with no norm layer passes for a random one |

An export goes by the rate of its run. Otherwise a recipe that trained from scratch would drop to a tenth of its rate when it is used to resume.
