# The default staleness

**It stays 0.** On open-lexicon, staleness 1 closes epochs 1.8 times as fast, and the small GPT then needs 2.1 to 2.6
times as many for the same held-out loss. That second ratio is the break-even: the default should be looked at again if the
first ever passes it. Epochs an hour, our own headline number, would have chosen the other way.

## What the swarm does

`swarmstep lab sim scenarios/open-lexicon.toml --set run.staleness=S --set duration_s=180` at 86af02d, one short run
each, gave 98.9 epochs an hour at staleness 0 and 177.2 at staleness 1. At staleness 1, 77% to 89% of an epoch's samples
were computed on the state before the newest, 80% in the median (`python -m bench.stale_share DIR/record.jsonl`).

## What that costs

[bench/staleness.py](../bench/staleness.py) trains the small GPT (117,376 parameters) on dict-gcide in one process, with
AdamW, 50 epochs of warm-up and a cosine decay, and computes a given share of each epoch's rows on the state before. Each
point is a whole run with a schedule of its own length, at the best learning rate tried for it. Sixteen real peers
[ended within 0.013](../docs/training.md) of this imitation. All 209 runs are in [staleness.csv](staleness.csv).

![Held-out loss against the length of a run, for each share of stale rows](staleness.png)

The loss in nats a byte at equal epochs, and in brackets how many times more epochs that took than the first line needs
for it. Two seeds at 128 rows an epoch, which differ by up to 0.06 at 300 epochs and 0.03 at 1,200; one seed at 1,024.

| stale | β₁ | best lr | 300 epochs | 600 | 1,200 | 300 of 1,024 rows |
| --- | --- | --- | --- | --- | --- | --- |
| 0% | 0.8 | 0.01 | 1.636 | 1.526 | 1.445 | 1.513 |
| 0% | 0.9 | 0.01 to 0.02 | 1.685 (1.2) | 1.552 (1.2) | 1.462 (1.2) | 1.562 (1.2) |
| 70% | 0.6 | 0.005 | 1.829 (2.2) | 1.640 (2.0) | 1.512 (1.8) | 1.759 (2.2) |
| 70% | 0.9 | 0.0025 | 1.974 (3.3) | 1.733 (3.1) | 1.570 (2.6) | |
| **80%** | 0.6 | 0.0035 to 0.005 | 1.868 (**2.4**) | 1.672 (**2.3**) | 1.533 (**2.1**) | 1.829 (**2.6**) |
| 100% | 0.6 | 0.0025 | 1.960 (3.1) | 1.728 (3.0) | 1.571 (2.7) | 1.895 (3.0) |
| 100% | 0.9 | 0.0025 | 2.083 (over 4) | 1.814 (4.2) | 1.623 (3.7) | 2.049 (over 4) |
| 100%, with lookahead | 0.9 | 0.0025 | 1.910 (2.7) | 1.688 (2.5) | 1.542 (2.2) | |

At the simulated rates, a loss of 1.67 takes 2.6 hours at staleness 0 and 3.4 at staleness 1; 1.53 takes 5.8 and 6.8.

```sh
python -m bench.staleness out/staleness.csv epochs=300,600,1200 rows_an_epoch=128 seed=0,1 \
    stale_share=1 beta1=.6,.9 peak_rate=.00125,.0025,.005     # and so on, for each line
python -m bench.staleness_plot journal/staleness.csv journal/staleness.png
```

## Remedies

- **Less momentum helps, and is `init`'s default for AdamW at staleness 1:** betas [0.6, 0.95]. With every row stale, 300
  epochs gave 2.150 with PyTorch's [0.9, 0.999], 2.083 with [0.9, 0.95], 2.017 with [0.6, 0.999] and 1.960 with both
  lowered. Any β₁ from 0 to 0.75 came within 0.02 of that. It is no cure: the best rate is still a quarter of staleness 0's.
- **Lookahead helps more, and is not built.** Peers see AdamW's parameters plus its last step once more, which guesses the
  state that their gradient will meet. It would be a new rule in `crates/tensor`, and with every row stale it does not
  break even either. It is the first thing to try for staleness 1, with the real share and a lower β₁.

## What we got wrong

- The first model started at the customary 0.02, which is too small for width 64. One seed of two then stuck at the bytes'
  frequencies even at staleness 0, and staleness 1 looked worse than it is. We threw those runs away (757b5b4).
- We first tuned β₁ for staleness 1 alone, which gave a tie (1.7 to 1.9 at 80%). Staleness 0 gains from a lower β₁ too.

## What this does not show

The model is 3,400 times smaller than Open Lexicon's, and the batch at least 32 times. The cost rose with the batch and
fell with the length of the run, so a long run may come out the other way, and so may a swarm with fewer stale samples.
Some best rates are at the edge of what was tried (70% with β₁ 0.6), and some lines had one rate only (0% with β₁ 0.8,
80% at 1,200 epochs). LAMB and SGD were not tried.
