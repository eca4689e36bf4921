# The gate on the loss

Smaller codes close epochs faster and learn less in each. [bench/gate](../bench/gate/README.md) measures how much less. The rule:
at equal epochs, the held-out loss is within 1% of the old default's, tuned as hard. That default is AdamW with lookahead and
caution, `rot2-4` and one shared rotation.

**No small code has passed.** `fitted`, with one bit from fibre and cable, is 1.17% worse than the default at its best rates. It was
0.76% and 1.00% worse, on two seeds, until we gave the default one more try. `fitted` has not had that second try, and the default
may gain from still higher rates. 1 of 8 fails clearly.

**The evidence is of one GPT of width 64.** We meant to use widths 256 and 512 on a graphics card, and none could be had.

## The gate

Held-out nats a token after 3,000 epochs. The owners run Muon, and send 1 of 16 of their step.

| | fibre, cable, DSL and slow machines | sums | seed 0 | over the best default | seed 1 |
| --- | --- | --- | --- | --- | --- |
| the old default, at about 1.5 times the rates below | 2 bits from all | 4 bits | 2.7897 | | |
| the old default | 2 bits from all | 4 bits | 2.8010 | 0.41% | 2.7883 |
| the control: a quarter of its contributors | 2 bits from all | 4 bits | 2.8363 | 1.67% | |
| **`fitted`** | 1 bit, 1 bit, 1 of 32 | 3 bits | 2.8223 | **1.17%** | 2.8162 |
| smaller codes | 1 of 8, 1 of 8, 1 of 64 | 2 bits | 2.8609 | 2.55% | |

The control fails, but it is only 1.26% over the default at the same rates. At this size, 1% is worth about three times the samples.

**A larger batch narrows the gap.** Over the default at the rates below, with as many contributors, on seed 0:

| from fibre and cable | 2 bits | 1 bit | 1 of 8 |
| --- | --- | --- | --- |
| 180 contributors, 16,000 tokens | 0.70% | 1.54% | 3.58% |
| 720 contributors, 63,000 tokens | | 0.76% | 2.14% |

## How it was measured

- **The model** has two layers, 164,000 parameters, 512 sub-word tokens and rows of 32. It has rotary positions and norms on
  queries and keys, and no gains or biases. Rates rise and then fall to zero in straight lines. Nothing is clipped.
- **The swarm** is 180 on fibre, 324 on cable, 144 on DSL and 72 slow machines, in groups of 32. Each computes three rows, and a slow
  one a tenth of each: 63,000 tokens an epoch. The default gets all the same samples, DSL's too. Every gradient is one step stale.
- **No noise is modelled.** Each contribution, each group's sum and the step is rotated and rounded, with the Rust code's signs, levels
  and rows' gains. Only the scales are not rounded to 16 bits. Each contributor has its own rotation and the weight 1/(1 + variance).
- **Owners** lose 0.4% of the matrices' state in each epoch, and all of it three times. Their steps keep to the limit.
- **The text** is a fifth of Debian's GCIDE, WordNet and FOLDOC, the manuals of Linux, Python, Perl and PostgreSQL, and some of
  Linux's C. It has 26M tokens, so a run passes over it eight times. The loss is of 2% of it, held out by document.
- A seed fixes the first weights, the rows and the classes. Seed 1 had no say in any choice.

Every run that ended is in [loss-gate.csv](loss-gate.csv). Those named `early` computed the model with PyTorch.

## Tuning

We tuned on 160 contributors and 19,000 tokens, one setting at a time: 18 runs of 600 epochs for the default, and 38 for the owners,
who have more settings and codes. So the default had fewer tries. Then each side had three runs of 3,000. The best losses were 3.082 and 3.091 after 600 epochs, and 2.837 and
2.870 after 3,000: **the short runs hid three quarters of the gap.** The gate's settings were guessed from these.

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

Whitening is the best lead, and is not built: the directions would be replicas' state. Columns' scales need no state, but a
contributor's 128 tokens flatter them. None of these was tried with codes below one bit from fibre and cable, or in a long run.

**The default's largest gain, 0.09, came from giving the embedding 0.18 for 0.02.** A run.toml with one rate for all tensors does not
have it, so the rival here is stronger than what an organiser gets without tuning.

## What we got wrong

- We expected the lookahead to do the work of Nesterov's term, and shaping the step to help. Neither did.
- We first called `fitted` a pass, on the mean of two seeds. The default's rates were too low.
- We wrote the card's kernel first. It compiles and has never run.
- On a processor, compiled PyTorch took about 12 µs a token. [A kernel](../bench/gate/model.cpp) that keeps one contributor in the
  cache takes 3.6 at best, and 7 on a busy machine. That paid for the batch.

## What this does not show

- Open Lexicon's model is 2,400 times larger, and its batch some 500 times. A larger batch should favour small codes, and a longer run
  the default. Either could outweigh the margin.
- Nothing about width was measured. That the head's rate should fall as 1/width, and the others stay, is theory. The product's
  defaults give matrices and embeddings 0.02, a little less than here. No vector was trained.
- Tables are 40% of this model, and its blocks hold four rows. A contributor has 96 tokens where a real one has some 50,000, so
  contributions agree less here, which flatters the default's shared rotation.
- Each class kept one code. A swarm in which cable falls below one bit is not the one that was tested.
- We did not measure the epochs that the owners need to reach the default's last loss. The slope between 600 and 3,000 epochs
  suggests at least 1.3 times as many.
