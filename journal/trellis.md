# A better code at the same bytes

## The problem

`factored` ended [6% above one process](one-process.md), and most of that came from the uploads' code. The aim was 2%. **`trellis` halves the code's noise on real models, and closes a fifth
of the gap, and less in the shortest run. It misses the aim, which no code of these bytes could reach.**

## The cause

We first gave the gate 20 contributors of 256 tokens in place of 80 of 64, since a real one has more tokens than its matrices have columns. That changed nothing (3.171 and 3.170). Then we modelled each code's noise, at half a minute a run.
One run each, at width 64, with the uploads alone coded. Runs differ by some 0.005 by chance. [trellis-modelled.csv](trellis-modelled.csv) has them all, and the commit "Keep the trials that screened the codes" their code.

| held-out nats a token | |
| --- | --- |
| one process; with half of the samples; with a quarter | 3.005; 3.108; 3.286 |
| `factored`'s variances, without factors; with one; with four | 3.204; 3.180; 3.136 |
| only the head coded; the embedding; attention; the MLPs, which are twice as large | 3.043; 3.034; 3.035; 3.076 |
| whitening that all peers share, by the covariances' fourth root; by their square root | 3.138; 3.165 |
| **a trellis's variances,** with one factor | **3.156** |
| and no bits for rows of zeros | 3.129 |
| and bits by each row's energy | 3.102 |
| and a unit for each column | 3.098 |
| all that with shared whitening in place of the factor | 3.085 |
| Shannon's bound with all the bytes, and shared whitening | 3.075 |

- **We expected white noise in Muon's weak directions to be the cause. It is a quarter of it.** The rest is plain: a bit a value keeps two thirds of a contribution's worth, and DSL's quarter of a bit a tenth.
  The samples count as the sum of n / (1 + 1.5 v), where v is the nominal variance. That is 0.38 of them for `factored`, and an epoch's worth goes as that sum to the power 0.75.
- **So 2% is out of reach at these bytes.** At the bound, with no overhead and perfect whitening, the uploads alone cost 2.3%. Staleness and the step's code come on top.
- Each tensor costs about in proportion to its size, so there was nothing to gain by moving bits between tensors. Within a table there was: most rows of one contribution are zero or small.

## The design

[The format](../crates/tensor/src/codec/trellis/mod.rs) has no state, and is unbiased by the same argument as the others: only the last step depends on the rotation. The noise below is that of
[real models' gradients](factors.md), at 0.96 bits a value, as Muon feels it. The first table is modelled, and has distilgpt2's matrices transposed.

| each change on top of the last | distilgpt2 | SmolLM2 |
| --- | --- | --- |
| `factored`, 1 of 4 | 2.95 | 1.99 |
| a trellis code of the rest | 2.29 | 1.53 |
| a unit for each column | 1.92 | 1.26 |
| a rate for each row | 1.70 | 1.10 |
| rows weighed by the root of their size in the search for factors | 1.65 | 1.06 |
| factors in 3 bits, and the strongest coded twice | 1.46 | 1.03 |

| the product's code, by `python -m bench.gate.real_noise` | 3.2 bits | 2.2 | 1.2 | 0.95 | 0.5 | 0.32 | 0.25 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| distilgpt2: `factored`, `trellis` | 0.16, 0.07 | 0.59, 0.25 | 2.56, 1.11 | 3.90, 1.81 | 12.2, 5.9 | 33.6, 16.0 | 59.7, 24.9 |
| SmolLM2 | 0.09, 0.04 | 0.35, 0.15 | 1.52, 0.67 | 2.31, 1.09 | 7.3, 3.5 | 17.0, 8.0 | 30.1, 12.1 |

- **Sixteen states.** At one bit the variance is 0.57 for signs, 0.438 with 8 states, 0.423 with 16, 0.412 with 32 and 0.405 with 64. The bound is 0.333. With 16, a step's choices fit one 16-bit lane, and 32 blocks are searched side by side.
- **Many rates,** from a sixteenth of a bit to 3.5. The variance is convex in the rate, so mixing blocks of half a bit and one bit gives 0.83, where a code of three quarters gives 0.70.
- **A row's error counts by its size, not its energy.** The least squared error starves small rows: 1.91 and 1.19, against 1.66 and 1.09. The gate could not tell them apart. No row gets under half of the mean rate.
- **Groups' sums stay in `factored`'s 3 bits.** The trellis gained -0.001, 0.002, 0.004 and 0.015 nats there in four pairs of runs, and takes three times as long to encode.

## The gate

It now trains with the product's own code, and counts the bytes. [trellis.csv](trellis.csv) has every run. Those named `early` had an encoder that was still changing, or a change to the optimizer that was not committed.

| held-out loss, and over one process | width 64, 1,000 epochs | width 128, 600 epochs | width 256, 400 epochs |
| --- | --- | --- | --- |
| one process; a second seed | 2.998; 2.995 | 2.731 | 2.538 |
| the uploads alone: `factored` | 3.203, +6.8% | 2.886, +5.7% | 2.697, +6.3% |
| the uploads alone: `trellis` | 3.122, +4.1%; 3.117 | 2.844, +4.1% | 2.662, +4.9% |
| staleness alone | 3.022, +0.8% | | 2.610, +2.8% |
| staleness and the step's code | 3.049, +1.7% | 2.800, +2.5% | 2.664, +5.0% |
| **all of it: `factored`** | 3.219, +7.4%; 3.212 | 2.934, +7.4% | 2.817, +11.0% |
| **all of it: `trellis`,** with the same settings | 3.172, +5.8%; 3.162 | 2.896, +6.0% | 2.797, +10.2% |
| the best of its other settings, all with a longer lookahead | 3.150, +5.1% | 2.884, +5.6% | 2.775, +9.4% |

The narrow model flatters `trellis`: the product's `factored` finds no room for a factor there, and tables are two fifths of it. The uploads' part hardly changes with the width.
The step's part grows from left to right, mostly since the runs get shorter and their batches larger: at width 64, with 400 epochs and the last column's batch, it is 3.7%. It hides most of the code's gain there, and `factored` at its best of two is 2.801.

**Mixes of formats for short epochs,** at 8,192 samples, scaled to width 64. Each has the whole recipe. The first is what lexicon-400m sent at 278 epochs an hour, and the others what it could at about 450.

| contributors × format × samples, of 200 online | `factored`, two seeds | in `trellis` |
| --- | --- | --- |
| 49 × 1 bit × 39, and a few slow ones | 3.161, 3.158 | |
| 19 × 2 bits × 24, 25 × 1 bit × 22, 23 × 1 of 32 × 19, 52 × 1 of 64 × 21 | 3.207, 3.217: **fails** the rule of 1% | 3.184, 3.174 |
| 45 × 2 bits × 23, 5 × 1 bit × 14, 88 × 1 of 32 × 17 | 3.151, 3.156 | 3.134, 3.140 |

## What it costs

It has since been made [twice as cheap](cheaper-arithmetic.md).

| ns a value, the least of 100 to 300 timings on a busy core | encoding at 0.32 bits | 0.95 | 3.2 | adding a part of 0.32 | 0.95 |
| --- | --- | --- | --- | --- | --- |
| AVX-512: `factored`, `trellis` | 1.2, 2.8 | 1.8, 4.2 | 2.0, 6.0 | 0.33, 0.60 | 0.41, 0.77 |
| AVX2 | 2.0, 4.3 | 3.9, 8.7 | 3.1, 10.5 | 0.55, 1.2 | 0.85, 1.4 |

That is twice `factored`'s, and over the 2 ns that we had hoped for. The search itself is 1.3 ns at 0.95 bits. The simulator charges the AVX2 figures.

| simulated for 100 s, 128 online, one seed: `factored`, `trellis` | epochs an hour | effective samples an epoch, by nominal variances |
| --- | --- | --- |
| lexicon-400m at 32,768 samples | 214, 215 | 2,569, 2,994 |
| at 8,192 | 464, 430 | 579, 634 |

So at 8,192 the two are level on paper, and `trellis` is ahead only by what its units and rates gain beyond the nominal variances. The club of twelve made 120 epochs an hour for 129, in one run with an earlier planner.

## What failed

- **A step of 1 of 32** costs 0.5% more than 1 of 16 at the best lookahead, and 1.2% at the usual one. A trellis step of 0.4 bits was no better than 1 of 16 at width 64, where rows' levels take a third of it.
- **The keepers' settings** are flat. With exact uploads, sending 1.6 times the step's best fit, Nesterov's share at 0.85 and keeping 0.9 of the unsent step each gained about 0.008. With coded uploads none did.
  Momentum 0.97, other betas and no caution did not help either. A longer lookahead gained 0.004 and 0.011 in two pairs of runs, so it now follows the code's lag: 4 for 3. At width 256, 5.5 was no better than 3.
- **Shared whitening** would gain another 0.013 here, and more at a real width. It would be state that every contributor and keeper must agree on, and some 10,000 operations a value. It was not built.

## What stands in the way

- The links. With DSL's fifth of the samples as good as exact, the modelled loss falls from 3.098 to 3.062. With 2 bits from the others it is 3.049.
- The step's code and staleness, which cost 1.7% to 5% with exact uploads. In the shortest run that is as much as the uploads. Steps are much alike from one epoch to the next, so coding the change should gain about a bit a value. Every replica would need a second copy of the weights.
- No graphics card could be had. The widest model has 1.8M parameters. At width 64 the reference and `trellis` had about ten settings tried each, and `factored` three. At 128 they had seven, four and two, and at 256 one or two.
