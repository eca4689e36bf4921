# The gate on the loss

This was the gate's first rule. It now holds a recipe [to one process](one-process.md).

Smaller codes close epochs faster and learn less in each. [bench/gate](../bench/gate/README.md) measures how much less. The rule:
at equal epochs, the held-out loss is within 1% of the old default's, tuned as hard. That default is AdamW with lookahead and
caution, `rot2-4` and one shared rotation.

**Muon with [`factored`](factors.md) passes at width 128, the widest that we could afford: 0.56% and 0.50% worse, on two seeds.**
At width 64 it is on the line, at 0.99% and 1.00%. So the pass comes from the width more than from the factors. No graphics card could be had for wider models.

## The gate

Held-out nats a token after 3,000 epochs. The owners run Muon, and send 1 of 16 of their step. A `+` is for factors.

| width 128 | fibre, cable, DSL and slow machines | sums | seed 0 | over the default | seed 1 | over the default |
| --- | --- | --- | --- | --- | --- | --- |
| the old default | 2 bits from all | 4 bits | 2.4875 | | 2.4847 | |
| the same at 0.6 of its rates | | | 2.4881 | | | |
| the control: a quarter of its contributors | | | 2.5793 | 3.69% | | |
| **`factored`** | 1 bit+, 1 of 4+, 1 of 64+ | 3 bits+ | 2.5015 | **0.56%** | 2.4972 | **0.50%** |
| the same after 3,700 epochs | | | 2.4885 | 0.04% | | |

At this width the default had two tries, and the candidate one. Both began from their settings at width 64.
The candidate needs about 1.25 times the epochs for the default's last loss. At 208 simulated epochs an hour against 91, that is 0.55 of the hours.

| width 64 | fibre, cable, DSL and slow machines | sums | seed 0 | over the default | seed 1 | over the default |
| --- | --- | --- | --- | --- | --- | --- |
| the old default | 2 bits from all | 4 bits | 2.7897 | | 2.7899 | |
| the same at 1.5 times its rates | | | 2.7967 | 0.25% | | |
| the same at two thirds of them | | | 2.8010 | 0.41% | 2.7883 | -0.06% |
| the control | | | 2.8335 | 1.57% | | |
| `factored` | 1 bit+, 1 of 4+, 1 of 64+ | 3 bits+ | 2.8174 | 0.99% | 2.8179 | 1.00% |
| the same at 1.5 times its rates, and lookahead 2 | | | 2.8188 | 1.04% | | |
| `factored-2bit` | 2 bits+, 1 of 4+, 1 of 64+ | 3 bits+ | 2.8095 | 0.71% | | |
| `fitted` | 1 bit, 1 bit, 1 of 32 | 3 bits | 2.8223 | 1.17% | 2.8162 | 0.94% |
| the same at 1.6 times its rates, and lookahead 2 | | | 2.8167 | 0.97% | | |
| smaller codes | 1 of 8, 1 of 8, 1 of 64 | 2 bits | 2.8609 | 2.55% | | |

**A larger batch narrows the gap.** At width 64, over the default at two thirds of its rates with as many contributors, on seed 0:

| from fibre and cable | 2 bits | 1 bit | 1 of 8 |
| --- | --- | --- | --- |
| 180 contributors, 16,000 tokens | 0.70% | 1.54% | 3.58% |
| 720 contributors, 63,000 tokens | | 0.76% | 2.14% |

## How it was measured

- **The model** has two layers, 524,000 or 164,000 parameters, 512 sub-word tokens and rows of 32. It has rotary positions and norms on
  queries and keys, and no gains or biases. Rates rise and then fall to zero in straight lines. Nothing is clipped.
- **The swarm** is 180 on fibre, 324 on cable, 144 on DSL and 72 slow machines, in groups of 32. Each computes three rows, and a slow
  one a tenth of each: 63,000 tokens an epoch. The default gets all the same samples, DSL's too. Every gradient is one step stale.
- **No noise is modelled.** Each contribution, each group's sum and the step is rotated and rounded, with the Rust code's signs, levels
  and rows' gains. Only the scales are not rounded to 16 bits. Factors have the rank that their share of the bits buys in a whole matrix, with no padding: 1 to 3. Each contributor has its own rotation and the weight 1/(1 + variance).
- **Owners** lose 0.4% of the matrices' state in each epoch, and all of it three times. Their steps keep to the limit.
- **The text** is a fifth of Debian's GCIDE, WordNet and FOLDOC, the manuals of Linux, Python, Perl and PostgreSQL, and some of
  Linux's C. It has 26M tokens, so a run passes over it eight times. The loss is of 2% of it, held out by document.
- A seed fixes the first weights, the rows and the classes. Seed 1 had no say in any choice.

Every run that ended, but for trials of code that was not committed, is in [loss-gate.csv](loss-gate.csv). Those named `early` computed the model with PyTorch.

## Tuning

All at width 64. We first tuned on 160 contributors and 19,000 tokens, one setting at a time: 18 runs of 600 epochs for the default, and 38 for the owners,
who have more settings and codes. So the default had fewer tries. Then each side had three runs of 3,000. The best losses were 3.082 and 3.091 after 600 epochs, and 2.837 and
2.870 after 3,000: **the short runs hid three quarters of the gap.** The first settings were guessed from these, and c82c81d5's gate.plan has the last.

| | matrices' rate | embedding's | head's | weight decay | warm-up | betas | momentum, Nesterov | lookahead |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the default | 0.024 | 0.18 | 0.016 | 0.0125 | a fifth | 0.93, 0.95 | | 1 |
| the owners | 0.025 | 0.05 | 0.02 | 0.02 | a tenth | 0.8, 0.95 | 0.95, 0.9 | 3 |

Each change by itself, in nats after 600 epochs, with one bit up. Each is one pair of runs, so 0.01 may be chance.

| the owners' optimizer | | the codes | |
| --- | --- | --- | --- |
| momentum 0.95 for 0.9 | -0.021 | whitening of 8 directions on each side | -0.018 |
| momentum 0.975 for 0.95 | +0.014 | the step shaped by those directions too | +0.008 |
| Nesterov's share 0.8 or 0.95 for 0.9 | +0.032, +0.014 | each contributor's own scale for each column | -0.007 |
| matrices' lookahead 2 or 5 for 3 | +0.019, +0.022 | 4 bits for the embedding and the head | -0.016 |
| tables' lookahead 1.5 for 3 | +0.004, +0.008 | one rotation for each group | +0.010 |
| keeping 0.9 of what was not sent, for 0.99 | +0.009 | a step of 4 bits, still with lookahead 3 | +0.015 |
| keeping all of it, at lookahead 2 | -0.018 | | |
| tables without caution | +0.011 | | |
| the head's rate 0.02 for 0.01 | -0.014 | | |

**The default's largest gain, 0.09, came from giving the embedding 0.18 for 0.02.** A run.toml with one rate for all tensors does not
have it, so the rival here is stronger than what an organiser gets without tuning.

### In long runs

With 180 contributors for 3,000 epochs, one run each. `fitted` gives 2.880 there, and changes under 0.004 may be chance.

| where the gap comes from | | what did not close it | |
| --- | --- | --- | --- |
| exact Muon: 4 bits everywhere, lookahead 1, no resets | -0.060 | rate 0.045 for 0.025 | +0.009 |
| 4 bits up | -0.042 | decay of 0.3 or 3 times as much | -0.002, +0.005 |
| no resets | -0.004 | momentum 0.9 | +0.007 |
| tables' step in 4 bits | -0.003 | momentum and Nesterov 0.98 and 0.95, or 0.97 and 0.87 | +0.008, +0.005 |
| a step of 1 of 4 | -0.003 | lookahead 1; or 2 or 4.5, keeping all that was not sent | +0.015; +0.003, +0.004 |
| 4 bits up for the embedding, or for the head | +0.003, +0.001 | keeping 0.9, at a higher rate | +0.008 |
| whitening of 8 directions | +0.002 | lookahead on a smoothed step | +0.014 |
| factors of an eighth of a bit, or of half a bit | -0.006, -0.013 | a second, slow average of the steps | +0.017 |
| the first, with a scale for each column | -0.007 | queries, keys and values orthogonalised apart | +0.004 |
| | | tables' first beta 0.93, and 3 times the embedding's rate | -0.001 |
| | | a short warm-up, with high rates for the tables | +0.039 |
| | | SOAP's preconditioner before Newton-Schulz | -0.004 |

In those three runs with factors, the factors' own rounding was modelled. The new optimizers were trials of a few lines, and were not committed.

## What we got wrong

- Whitening, finer tables and keeping all that was not sent each gained about 0.017 after 600 epochs, and nothing after 3,000.
- We spent some twenty runs on tuning at width 64, where the loss is flat in every setting. One run at width 128 settled it.
- We expected the lookahead to do the work of Nesterov's term, and shaping the step to help. Neither did.
- We first called `fitted` a pass, on the mean of two seeds. The default's rates were too low for seed 0.
- We wrote the card's kernel first. It compiles and has never run.
- On a processor, compiled PyTorch took about 12 µs a token. [A kernel](../bench/gate/model.cpp) that keeps one contributor in the
  cache takes 3.6 at best, and 7 on a busy machine. That paid for the batch.

## What this does not show

- Open Lexicon's model is 760 times larger, and its batch some 500 times. A larger batch should favour small codes, and a longer run
  the default. Either could outweigh the margin.
- Two widths make no trend. That the head's rate should fall as 1/width, and the others stay, is theory. The product's
  defaults are the gate's with `lr = 0.03`, but `lr` itself defaults to 0.02. No vector was trained.
- Tables are a quarter of the wider model, and its blocks hold two rows. A contributor has 96 tokens where a real one has some 50,000, so
  contributions agree less here, which flatters the default's shared rotation.
- Each class kept one code. A swarm in which cable falls to a coarser code is not the one that was tested.
- Groups have 32 members here, and 64 in a large swarm. A sum's noise is in proportion to its parts', so that should not matter.
- **Smaller codes were not tried at width 128.** The control fails by so much there that a batch four times as large would still fail it, and 1 of 8+ might then pass. That takes some 15 core-hours.
