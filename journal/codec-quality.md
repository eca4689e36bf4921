# What the codecs cost in loss

At 400M parameters an epoch's length is set by bytes, so we want the fewest that keep the held-out loss within 2% of
`f32`'s at equal epochs. **That is `rot2-4`, and `init` gives it to large models.** It cost 0.3% to 1.3%, and simulated epochs
come about nine times as fast as `f32`'s would. Neither low-rank rival beat the codecs, so neither is offered.

## How it was measured

[bench/codecs](../bench/codecs) trains the example's GPT on dict-gcide in one process, with the default rule, 80% of rows
stale, and the best settings of [staleness.md](staleness.md), which were not tuned again for any codec, rival or batch. An epoch's rows
are dealt among contributors whose speeds differ as open-lexicon's do. [The Rust code](../crates/tensor/examples/two_rounds.rs)
encodes each contribution, sums groups of 32, sums and divides those, and decodes the update. A seed fixes the first
weights, the rows and the shares, so each run is compared with `f32` on its own seed. Every run is in
[codec-quality.csv](codec-quality.csv).

![Held-out loss against epochs and against hours, and each run's excess over f32](codec-quality.png)

The last held-out loss over `f32`'s, in percent, seed by seed. The last column has Open Lexicon's numbers of contributors
and samples, which we could afford only with the tiny GPT.

| codec | bits up, down | small GPT: 64 contributors, 1,024 rows, 300 epochs | small: 128, 4,096, 200 | tiny: 800, 32,000, 150 |
| --- | --- | --- | --- | --- |
| `f32`, nats a byte | 32, 32 | 1.578, 1.576 | 1.691 | 2.023, 2.010, 1.990, 2.027 |
| `bf16` | 16.0, 16.0 | 0.3, 0.2 |  |  |
| `int8` | 8.1, 8.1 | 0.1, 0.0 |  |  |
| `rot4-4` | 4.1, 4.1 | 0.6, 0.4 |  |  |
| **`rot2-4`** | 2.1, 4.1 | 0.8, 0.4 | 0.3 | 1.3, 1.0, 0.4, 1.3 |
| `rot2-3` | 2.1, 3.1 | 1.5, 0.9 | 1.0 | 2.5, 1.1, 1.0, 1.0 |
| `rot2-2` | 2.1, 2.1 | 1.6, 1.3 | 1.5 | 3.0, 2.5 |
| `rot1-4` | 1.1, 4.1 | 1.5, 1.5 | 0.5 | 3.4, 2.1 |
| `rot1-3` | 1.1, 3.1 | 1.8, 1.6 |  | 3.6 |
| `rot1-2` | 1.1, 2.1 | 2.3, 1.9 |  |  |
| `rot1-1` | 1.1, 1.1 | 4.2, 4.4 |  | 6.6 |

`bf16` is nearly exact, so its 0.2% and 0.3% show what chance alone does. **`rot2-3` is a close second:** at the real batch its
mean is 1.4% against 1.0%, and its epochs come 18% faster, but one seed of four was over the 2%. We added the last two
seeds to tell these two apart.

```sh
python -m bench.codecs out/codecs.csv codec=f32,bf16,int8,rot4-4,rot2-4,rot2-3,rot2-2,rot1-4,rot1-3,rot1-2,rot1-1 seed=0,1
python -m bench.codecs out/codecs.csv codec=f32,rot2-4,rot2-2 preset=tiny contributors=800 rows_an_epoch=32000 epochs=150 seed=0,1
python -m bench.codecs out/codecs.csv codec=int8 rival=powersgd,subspace kept=.25,.125     # and so on
python -m bench.codecs.plot journal/codec-quality.csv journal/codec-quality.png \
    f32=~8.5 bf16=~17 int8=~32 rot4-4=~60 rot2-4=80 rot2-3=95 rot2-2=103 rot1-4=91 rot1-2=136 rot1-1=~156
```

## Against time

The middle picture gives the small GPT's curves the pace of 400M parameters on open-lexicon, from
[the capacity plan](../docs/capacity.md): simulated for solid lines, and worked out by `init`'s estimate for dashed ones.

**If only time matters, a coarser codec may win.** Those curves end after equal epochs. Given the 3.7 hours in which
`rot2-4` reaches 1.591, `rot2-2` has 380 epochs and reaches 1.546, and `rot1-2` has 500 and reaches 1.493 (seed 0). They use
more text for it, and their excess is larger at the real batch. So the default keeps to the 2%, and an organiser with
text to spare can name another.

## The rivals

Both are [prototypes in Python](../bench/codecs/low_rank.py), whose factors go through the Rust codecs. These are at 1,024 rows.

| over `f32`, % | about 2 bits a parameter | about 1 bit |
| --- | --- | --- |
| `rot2-2` and `rot1-1` | **1.6, 1.3** | 4.2, 4.4 |
| PowerSGD with error feedback, `int8` factors | 3.1, 3.0 | 8.2 |
| the same at twice the rank, `rot4-4` factors | | **4.0, 4.1** |
| a subspace from the shared state, `int8` factors | 14.7 | 23.5 |

- **PowerSGD** is the paper's: warm-started, with two all-reduces of which the second needs the first. That would double
  an epoch's rounds. Every trainer would hold an error as large as the model, which carries one epoch's gradient into the next,
  against promise 1, and is lost when it leaves. We dropped 0.7% of the errors each epoch, as two-hour stays would.
  It cannot do without them: at 128 rows, dropping all of them turned 2.0% into 10.8%. At best it ties with `rot1-1`.
- **The subspace** is half the first moment's strongest directions and half random ones, scaled to be unbiased. Leaving
  them unscaled hardly helped (12.9% against 13.8%, at 128 rows).

## What we got wrong

After the runs at 1,024 rows we chose `rot2-2`, and the large batch overturned that. We then expected 800 contributors to make
one bit up enough, and they did not. A likely reason is that a contribution's rounding noise is in proportion to its
sampling noise, so the two average out together.

## What this does not show

- The models are 3,400 and 19,000 times smaller than Open Lexicon's. Their rows have 64 and 32 values, so a block of 256
  spreads noise over several, which at width 1,024 it does not. Low rank is known to do better on wide matrices than on these.
- The runs are short, and end while the loss is still falling. Only AdamW was tried, and no swarm of a few peers.
- The runs that began first used the codec as it was at 7026e86 or just before, with two rounds of rotation where there are now three
  ([codecs.md](codecs.md)). They are `rot1-1`, `rot1-2`, `rot2-2` and `rot2-4` at 1,024 rows, seed 0 of `rot1-4` and `rot4-4` there,
  seed 0 of `rot1-1`, `rot2-2` and `rot2-4` at 32,000, and seed 0 of PowerSGD in `rot4-4`.
