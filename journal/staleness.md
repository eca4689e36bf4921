# The default staleness

It is chosen by the time to a given held-out loss. On open-lexicon, staleness 1 closes epochs 1.7 to 1.8 times as fast,
so it wins if it needs fewer than 1.7 times as many. With plain AdamW the small GPT needs 2.0 to 2.8 times as many, and
that is why the default was at first 0. **With lookahead and caution it needs 1.1 to 1.6 times as many**, against the best that we
could find for staleness 0. So that rule is built, `init` gives it to staleness 1, and **the default is now 1**.

The risks: the evidence is of one small model, the margin shrinks as the batch grows ([below](#what-this-does-not-show)), and
the rule needs a warm-up and a high enough rate. `init` supplies a warm-up of up to 100 epochs, but cannot know the rate.
A default run is also no longer PyTorch's AdamW step for step.

A command elsewhere in this journal that names no staleness was run at 0, and now needs `--set run.staleness=0`.

## What the swarm does

`swarmstep lab sim scenarios/open-lexicon.toml --set run.staleness=S --set duration_s=180` at 86af02d, one short run
each, gave 98.9 epochs an hour at staleness 0 and 177.2 at staleness 1; the whole scenario at 35a08df, 88.4 and 152.5.
At staleness 1, 77% to 89% of an epoch's samples were computed on the state before the newest, 80% in the median
(`python -m bench.stale_share DIR/record.jsonl`).

## The rule

- **Lookahead.** The state's parameters are AdamW's plus its last step once more, which guesses the state that a late
  gradient will meet. Every loss below is of those parameters, since they are what `export` writes.
- **Caution** (Liang et al., 2024). A parameter only decays in an epoch in which its gradient and its momentum disagree.

[It needs no third slot](../crates/tensor/src/lookahead.rs): the last step is worked out again from the slots, and whether
it was held back is kept as the second slot's sign. The protocol is unchanged.

## What staleness costs

[bench/staleness.py](../bench/staleness.py) trains the small GPT (117,376 parameters) on dict-gcide in one process, with a
warm-up and a cosine decay, and computes a given share of each epoch's rows on the state before. Each point is a whole run
with a schedule of its own length, at the best settings tried for it. All 510 runs are in [staleness.csv](staleness.csv).
Of the 301 made for this rule, 138 went to staleness 0, which was offered lookahead, caution and four other variants too.

![Held-out loss against the length of a run, for each share of stale rows and each rule](staleness.png)

The loss in nats a byte, and in brackets the break-even: how many times more epochs that took than staleness 0 at its best
needs for it. The warm-up is a third of the run, but for plain AdamW at 1,024 rows (50 epochs). Two seeds at 128 rows an
epoch, and one at 1,024. Seed 2 had no say in any choice.

| | 300 epochs | 600 | 1,200 | 2,400 | 300 of 1,024 rows | 600 of 1,024 |
| --- | --- | --- | --- | --- | --- | --- |
| 0% stale, best of all rules | 1.605 | 1.503 | 1.432 | 1.383 | 1.459 | 1.369 |
| the same, seed 2 | 1.608 | 1.510 | 1.425¹ | | 1.476 | 1.376 |
| 0%, AdamW | 1.620 (1.07) | 1.512 (1.06) | 1.441 (1.09) | | 1.513 (1.22) | |
| 80%, AdamW | 1.848 (2.5) | 1.648 (2.4) | 1.505 (2.0) | | 1.829 (2.8) | |
| 80%, lookahead | 1.757 (2.0) | 1.581 (1.7) | 1.467 (1.4) | | 1.666 (2.1) | |
| **80%, lookahead and caution** | 1.686 (**1.45**) | 1.546 (**1.34**) | 1.449 (**1.18**) | 1.392 (**1.13**) | 1.579 (**1.56**) | 1.422 (**1.50**) |
| the same, seed 2 | 1.676 (1.37) | 1.544 (1.28) | 1.462 (1.36¹) | | 1.565 (1.45) | 1.419 (1.35) |

¹ Staleness 0 at lr 0.016. The script picks 0.024, which was better by 0.001 and was not run on seed 2.

The bold line has lookahead 1, betas [0.9, 0.9] and lr 0.014 (0.012 at 2,400). Staleness 0's best had β₁ 0.8 to 0.85 and lr
0.014 to 0.024, with lookahead 0.4 at 128 rows and caution at 1,024. At 1.7 times the rate, staleness 1 reaches a loss in
66% to 85% of the time at 128 rows, and in 88% to 92% at 1,024.

```sh
python -m bench.staleness out/staleness.csv epochs=600 warmup_epochs=200 rows_an_epoch=128 seed=0,1,2 \
    stale_share=.8 rule=cautious lookahead=1 beta1=.9 beta2=.9 peak_rate=.014     # and so on, for each point
python -m bench.staleness_plot journal/staleness.csv journal/staleness.png        # prints every point's settings
```

The same settings bear other shares. At 600 epochs on seed 0, 0% stale gave 1.517, 40% 1.515, 90% 1.562 and 100% 1.569.
They want a long warm-up: 50 epochs of 600 gave 1.570 (at lr 0.01). With no warm-up and lr 0.001, which were `init`'s
defaults, the rule gains nothing: 2.094 at 300 epochs, against 2.080 for AdamW with β₁ 0.6 and 2.009 at staleness 0.

Sixteen real peers ran the built rule once, through 16 faults, with 42% of rows stale. They ended on one state, at a loss of
1.746 against the imitation's 1.720. They also had a spike that it lacked (2.015 against 1.868, at epoch 100), whose cause we
did not look for; a real swarm's stale share varies from epoch to epoch, and the imitation's does not.

```sh
python -m bench.churn out/ahead --staleness 1 --epochs 150 --lr .011 --beta2 .9 --lookahead 1 --rule cautious
```

The lab's stand-in shows the same. With 80% of 500 samples late, on three seeds, its loss fell from 3.2 in 14 steps to between
2.76 and 3.08 with its plain AdamW, and to between 1.60 and 1.67 with this rule at two thirds of the rate. So it has that at
staleness 1. At the full rate it ended as low, but first rose as high as 3.28.

## What failed

All at 80% stale, 300 epochs and seed 0. The variants are at d5a0501.

| with 50 epochs of warm-up | best loss | with 100 | best loss |
| --- | --- | --- | --- |
| lookahead and caution | 1.715 | lookahead and caution | 1.688 |
| lookahead alone | 1.757 | caution alone | 1.758 |
| lookahead and AdaBelief's second moment | 1.775 | caution, and lookahead as if no step were held | 1.704 |
| lookahead and gradients clipped by the second moment | 1.765 | caution, then some of the newest gradient | 1.710 |
| lookahead and LaProp | 1.745 | some of the newest gradient, then caution | 1.718 |
| AdamW with β₁ 0.6, `init`'s earlier default | 1.876 | | |

The last three on the right would have spared the slot's sign.

## What we got wrong

- The first model started at the customary 0.02, which is too small for width 64. One seed of two then stuck at the bytes'
  frequencies even at staleness 0, and staleness 1 looked worse than it is. We threw those runs away (757b5b4).
- We first tuned β₁ for staleness 1 alone, which gave a tie. Staleness 0 gains from a lower β₁ too.
- Less momentum, the best remedy for plain AdamW, hurts with lookahead: β₁ 0.3, 0.6 and 0.8 gave 1.943, 1.828 and 1.772.

## What this does not show

The model is 3,400 times smaller than Open Lexicon's, and the batch at least 32 times. The cost falls with the length of the
run, but **rises with the batch**, and at 1,024 rows the margin is about a tenth, so a short run of 32,768 may come out the
other way. The points at 2,400 epochs, and at 600 of 1,024 rows, had one setting on each side. Break-evens are interpolated
between lengths a factor of two apart. The lines for 70% and 100% in the picture had only the short warm-up. A swarm on fast
links gains less than 1.7 from staleness 1. LAMB and SGD were not tried, and have no such rule.
