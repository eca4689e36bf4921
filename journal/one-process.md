# Holding the recipe to one process

[The first gate](loss-gate.md) held Muon with `factored` to AdamW with `rot2-4`, and it passed. Both were stale and coded, so that hid what they lose together. The reference is now one process:
exact gradients, no staleness, no lost shards, and the same search over its settings. **`factored` fails: it ends 5.8 to 6.6% higher, where 2% is allowed.** The gap has been taken apart, and [`trellis`](trellis.md) has since narrowed it.

## The trials

A GPT of width 64 and two layers (164,000 parameters), 512 sub-word tokens, rows of 32, 80 contributors and 1,000 epochs. The text is the first gate's. The two batches have 0.028 and 0.11 tokens
for each parameter, where lexicon-400m has 0.021 at 8,192 samples and 0.085 at 32,768. [one-process.csv](one-process.csv) has every run, and db21311a's gate.plan makes them.

| held-out nats a token | 4,700 tokens | over the row "one process at its rates" | 19,000 tokens |
| --- | --- | --- | --- |
| one process, tuned; seed 1 | 2.995; 2.991 | | 2.854 |
| one process at `factored`'s rates | 3.034 | | 2.892 |
| that with staleness 1 | 3.043 | +0.3% | 2.910 |
| with the code down, 1 of 16 | 3.043 | +0.3% | 2.910 |
| with lost shards | 3.047 | +0.4% | |
| **with the codes up** | **3.170** | **+4.5%** | **2.999** |
| all but the staleness | 3.191 | +5.2% | |
| all of it: `factored`; seed 1 | 3.194; 3.179 | +5.3% | 3.020 |
| staleness 1 alone, with rates nearer the tuned ones | 3.023 | | |
| 4 bits up and down, staleness 0, at the tuned rates | 3.020 | | |

At the larger batch those parts are 0.6%, 0.6% and 3.7% over 2.892, and the whole is 4.4%. **Width did not help.** At width 128 (524,000 parameters, 11,600 tokens an epoch), with the default rates on both sides,
`factored` ends at 2.832 and one process at 2.688. That is 5.3%, as at width 64.

## What follows

- **The uploads' code is the gap.** The step's code, staleness and lost shards are each at or near the noise.
- **Another 1.3% is in the rates.** One process gained from a head's rate eight times the default, and from sixteen times the weight decay. `factored` gained from neither.
- **An epoch of `factored` is worth a third to two fifths of an exact one.** The gap in loss narrowed a little with the larger batch, but the worth fell, since the curve is flatter there.
  So at this size a recipe with 4 bits wins the hours to a loss unless it closes under half as many epochs. A higher rate that is bought with coarser uploads has to pass this gate first.
- Staleness 0 does nothing for `factored`. `init` should spend a link's room on finer uploads before it spends it on that.
- Nesterov's share of 0.95 against 0.9 made no difference (3.194 and 3.198). Momentum 0.9 was worse for both sides.

## What failed, and what this does not show

- **No graphics card could be had,** in ten tries. The plans for widths of 256 and more were not run, and the card's path has still never run.
- The processor had no bf16 instructions, so the gradients' kernel took 42 µs a token at width 128. We began tuning there, at a quarter of an hour a trial, and had to go down to width 64.
- The search found nothing for `factored`: all twelve changes were worse, by 0.004 to 0.035. Its two seeds differ by 0.015, so its first trial may have been lucky, and a real gain may have been missed.
- Nothing was tuned at the larger batch.
- A contributor has 64 or 256 tokens here, and its matrices get one or two factors. A real one has some 50,000 tokens and far more factors. The first gate found the gap to 4 bits smaller with more contributors and more epochs.
  So the size of the gap at 400M is unknown.
