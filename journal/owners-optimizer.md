# The optimizer at the owners

## The problem

At 400M parameters the swarm closed 88 epochs an hour where compute allowed 235. Every replica ran AdamW, so each needed an accurate gradient of 203 MB
and a state of 4.8 GB. If the owners of the second level run the optimizer, a replica needs a step of 19 MB and the weights. This entry is about the optimizer
itself (`crates/tensor/src/owner`) and what `init` does with it.

## Shards

Muon needs a whole matrix, but owners hold chunks, and a model's tensors lie end to end. In the order of their names, one bias of 768 values puts every later
matrix of GPT-2 off the chunks' borders, and the whole model is one shard.

| option | why, or why not |
| --- | --- |
| Pad each matrix to whole chunks | Not built. It sends half a chunk more for each matrix, and Python, checkpoints and exports would all have to skip the padding |
| Chunks of differing lengths | Not built. Everything that finds a value by dividing by the chunk's length would change |
| **Matrices first, and a chunk length that divides them** | Each matrix is exactly one shard for GPT-2 and for Llamas of widths 896, 960 and 1024, with chunks of over 100,000 values |
| **Failing that, cut at the chunk's end nearest to a matrix's** | Once a shard has 8 chunks. The rows that are cut off are orthogonalised by themselves. At 1001 × 2731 no shard is longer than two matrices. It gave wrong steps, and [new runs do without it](bugs/wrong-138-muon-steps-halves-apart.md) |

The first version of the cut would have given a row with 3 of its values in the shard the length of a whole row. Rows are now measured by the values that they have.

A fused query, key and value matrix is one matrix. Splitting it was not tried.

## Newton-Schulz

One EPYC core, shared with other work, in `f32`. `faer` multiplies two matrices of 1024² at 142 GFLOP/s there, which is taken as the roofline. Medians of five, in ms:

| each row adds to the one above | 1024 × 1024 | 1024 × 4096 | GFLOP |
| --- | --- | --- | --- |
| the textbook's iteration with the `gemm` crate (an earlier measurement) | 380 | 1,030 | 32, 97 |
| `faer`, which has a safe interface and uses AVX-512 | 228 | 677 | 32, 97 |
| one triangle of each symmetric product | 154 | 503 | 21, 70 |
| iterating on `X Xᵀ` alone, in fixed panels | 176 | 256 | 21, 31 |
| the roofline of that | 151 | 219 | |

The last step costs square matrices 14% and halves the others, and one path for both is simpler. It squares the condition number, so it was compared with the textbook's:
they differ by 2e-5 or less on noise, 6e-4 at rank one, and 1.2e-2 for a constant matrix.

`faer` costs about three CPU-minutes in a clean build.

A whole step, with the averages and the coding, took 177, 222 and 269 ms for 1024², and 292, 314 and 424 ms for 4096 × 1024, in three runs of `examples/shard_costs.rs`. With the machine overloaded it took up to 579 ms.
Adam takes 7 to 12 ns a value. So 24 layers of width 1024 cost at best 31 core-seconds, against a roofline of 25 and the 86 that were planned.

**Several cores.** The lab recomputes an owner's step, so its bits must not depend on the number of threads. Whole steps of 1024² and 4096 × 1024 on four cores, medians of three alternating runs:
`faer`'s own threads took 98 and 163 ms, fixed panels with new threads for each product 118 and 166 ms, and fixed panels on `rayon`'s pool 86 and 140 ms, which was kept.
That is 2.1 times one core, not 4: the mirroring, the averages and the coding run on one, and page faults took a quarter of all CPU time. An owner at 400M has about three matrices, so
the rest would gain 0.2 s of a round of 16 s, and was left.

**Memory.** The recipe keeps the unsent remainder and the last step. Only `0.99 × remainder − 3 × step` is ever used, so one array holds that: 8 bytes a parameter for Muon, not 12.

## The limit on a step

Deciders cannot redo an owner's step. The charter gives each tensor a full step (the rate, over the root of the inputs for Muon), and a step as sent may have 12 times its root mean square in any block.
It cannot be much tighter: with a lookahead of 3, the first honest step after a reset is 4 full steps, and one that turns round is 7. Deciders check the coded chunk's peak. That says nothing
of a chunk that also holds averaged buffers, and little of one that holds two tensors with different rates. So replicas clamp each value too, to four times that limit.
A faulty owner can still spoil its shards over many steps.

## Defaults on transformers' models

GPT-2 and Llama as transformers builds them, with two layers of width 96, on the bytes of dict-gcide: 400 steps of 48 rows of 32, every gradient a step late and clipped to 1. Muon is `bench/muon.py` with
its step in the code "1 of 16". AdamW is the default for late gradients. Uploads are exact for both. One seed. Short runs flatter Muon, so this shows only which rates work.

| rate of Muon, of Adam | GPT-2 | Llama |
| --- | --- | --- |
| 0.02, 0.002 | 1.690 | 1.647 |
| 0.02, 0.006 | 1.681 | 1.606 |
| 0.04, 0.004 | 1.681 | 1.653 |
| 0.01, 0.006 | 1.733 | 1.626 |
| 0.01, 0.002 | 1.754 | 1.646 |
| 0.005, 0.002 | 1.878 | 1.736 |
| AdamW at 0.001, 0.002, 0.004, 0.008 | 2.102, 1.969, 1.879, 1.831 | 1.843, 1.730, 1.705, 1.742 |

AdamW at 0.016 gave 2.113 on GPT-2. `bench/gate` then found better numbers, which were checked here at Muon's rate of 0.02:

| | GPT-2 | Llama |
| --- | --- | --- |
| momentum 0.95, not 0.9, and weight decay 0.02, not 0.05 | 1.684 | 1.651 |
| **and an untied embedding at Muon's rate, other tables at 64 / width of it** (the default) | 1.663 | 1.581 |
| the same, with 24 / width | 1.670 | 1.590 |

At width 384, with 32 rows a step, the defaults gave 1.596 on GPT-2 and 1.529 on Llama. AdamW at 0.001, the only rate tried there, gave 1.762 and 1.642.
That a head's rate should fall with the width is theory.

## On real peers

**Under churn,** the first run ended at 1.711, and its imitation in one process at 1.656. The imitation was at fault. It made a steady 55% of the rows stale, which was the swarm's mean, but real epochs swing between about 30% and 100%, and the cost is far from linear.
Our first guesses were lost states, and then coarser codes. In a second real run, 99.9% of the rows came in the finest code.

| the old imitation, one run each | loss at epoch 50 | 200 |
| --- | --- | --- |
| a steady 55% stale, with two draws of rows | 2.387, 2.361 | 1.653, 1.654 |
| and rows' gains in the codes | 2.330 | 1.650 |
| uploads of 1 of 8, and of 1 of 64 | 2.390, 2.491 | 1.684, 1.807 |
| 100% and 10% stale by turns | 2.433 | 1.678 |
| **all stale** | 2.955 | 1.771 |
| all stale, with tables at 0.3 of their rate | 2.571 | 1.783 |
| all stale, with momentum 0.8 and 0.6, and Adam's 0.6 | 2.922, 3.121 | 1.821, 1.863 |
| all stale, at half the rate | 2.693 | 1.851 |
| all stale, with a lookahead of 2 and of 5 | 2.778, 2.850 | stopped at 150, where both were worse than 3 |
| all stale, with momentum 0.98 and Adam's 0.9 | 2.455 | not finished |

No finished trial beat the defaults, so they stay. `bench/replay.py` now repeats a real run from its seals:

| real run | the swarm | its replay | without resets | with a steady share stale | without both |
| --- | --- | --- | --- | --- | --- |
| staleness 1 | 1.676 | 1.697 | 1.704 | 1.661 | 1.676 |
| staleness 1, seed 1, at epoch 140 | 1.795 | 1.791 | | | |
| staleness 0 | 1.635 | 1.646 | | | |

So the swings cost about 2%, and resets nothing that shows. The first of these runs recorded only who the owners were, so its replay guessed which tensors each had. The second ended when another program took a newcomer's port.
The run that ended at 1.711 kept no rows, and cannot be replayed. The machine was so busy that restarts took a minute, so often fewer than sixteen peers were up.

**Memory is higher than planned.** Four PyTorch peers trained 151M parameters on the CPU (`bench.full_size --layers 12 --dialable 3 --threads 1 --kind muon --lr 0.02 --codec fitted`). The run was stopped by hand at epoch 13, before its checkpoint.
Until then all had the same bits, one had been killed and had caught up, and the loss had gone from 5.8 to 3.6. The state is 0.6 GB. Beside the trainer's 1.9 GB, the three owners peaked at 2.6 to 2.8 GB, and the fourth peer at 2.1 GB.
In proportion that is 5.6 GB at 400M, where the aim is 4 GB. The fourth peer's peak rose by 1.3 GB once it trained, so two sums of gradients may be alive at once. That was not traced.

## What `init` does

- **Muon is recommended, not the default.** A file that names no `kind` has rates for AdamW, which are twenty times too low for Muon.
- **Roles come from names and shapes,** since a published file has nothing else. The first list missed `positions` in this project's own example. So `init` prints its choice, and `rule` overrules it.
- **The checkpoints' interval** alone would not have spared the disks: holders also stored the state after every 16 updates. A journal of steps may now be 128 long.
