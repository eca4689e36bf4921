# Local steps

At 400M parameters an epoch moves about 130 MB for the mean volunteer, so 1 TB a month allows a step every six minutes. The guide's answer was a batch that many times as large, which wastes the samples.
With local steps each trainer takes many steps of its own, and the swarm averages how far they have moved. [The guide](../docs/local-steps.md) says how they are used.

## The design

**The protocol does not know.** A contribution is the movement times its batches' weight, so the all-reduce's weighted mean is the mean movement. Owners run the outer optimizer where they would run Muon,
which keeps a state as small as the weights and gives the coded step its error feedback. The charter has one new variant of `Optimizer`, which an older peer cannot read, and keepers do not clip.

| question | choice | what else was possible |
| --- | --- | --- |
| Where is the inner state? | Batches are added straight into Muon's momentum, which takes the room of the epoch's sum. A test counts the tensors, on a processor | Nesterov's term needs a further array, and gained 0.004 |
| A cut comes in mid-step | The batches that wait make a part of a step, on a copy | Leaving them out would name samples that the update lacks |
| A second cut | It is the difference that makes the sum exact | Only the further movement would dilute the mean. The whole movement again, weighed by the new batches, [made a blend](bugs/wrong-2154-second-cut-blends-two-movements.md) |
| Batches that miss their epoch | The first moments are copied to the host at the first batch after a cut, and put back if only the cut is sealed. Otherwise they are dropped | Dropping them in every epoch is simpler, and costs 1.8% |
| How large is a step? | What is left of the trainer's expected share, over the steps left. The share is that of earlier seals, held to the forecast | A share from the last seal alone swung between 5 and 77 steps in epochs of 0.3 s |
| Which weights does the user see? | The swarm's, between batches: see [own weights](own-weights.md) | Hooks that swapped them took no memory, and caused about ten bugs |
| Outliers | A trainer reports the length of its gradients | Muon's and Adam's movements are of one size for garbage too |
| Buffers under `averaged`, `Peer`, the lab's stand-in | Refused | |

A tester who had only the guide found three silent faults. After `amend --lr` the steps began from the old rate, so a cut to a hundredth moved 50 times too far. A model that was cast and then called had the trainer's own weights, and so had `torch.save(model)`.

## Trials in one process

`python -m bench.local_steps.trial`: the gate's GPT of width 64, 1,024 steps of 8,192 tokens, eight equal peers and 32 local steps. One run each, so differences under 0.01 say little.
All but the last row of this table had `shrinks=0`, and all ran on the gate's earlier imitation of the codes.

| | held-out loss |
| --- | --- |
| one process | 2.934 |
| no local steps: 1 bit and factors up, 1 of 16 down, staleness 1; at half the rate | 3.054; 3.069 |
| **local steps, exact** | **3.061** |
| with Nesterov's term; gains for rows; cautious Adam | 3.057; 3.055; 3.118 |
| first moments dropped in every epoch | 3.117 |
| inner momentum 0.85; 0.98 | 3.092; 3.107 |
| inner rate 0.028; 0.08, for 0.04 | 3.087; 3.089 |
| outer rate and momentum 1.1, 0.6; 1.1, 0.45; 0.8, 0.75; 0.6, 0.7 | 3.072; 3.065; 3.067; 3.080 |
| 64 steps; 128 | 3.121; 3.178 |
| as many epochs, of 16 steps twice as large; of 64 half as large | 3.064; 3.083 |
| bits up and down: 2, 2; 1, 2; 1 with factors, 2; 2, 1 | 3.078; 3.102; 3.098; 3.184 |
| speeds that differ twelvefold, with restarts: exact; 1, 2; no local steps and no restarts | 3.027; 3.088; 3.073 |
| 1, 2, with an outer momentum that shrinks with the rate | 3.098 |

Four ideas gained nothing, and were not kept: three Newton-Schulz iterations (3.070), a rate that falls within each epoch (3.091), a lower outer rate for tables (3.076), and applying the outer momentum during the steps (3.070).

**The outer defaults on a second model,** of width 128 with 1 bit up and 2 down: 0.8 and 0.6 gave 2.880, 1.1 and 0.45 gave 2.875, 0.6 and 0.7 gave 2.895, and 0.6 and 0.6 gave 2.897. So they stay.
Two bits up gave 2.859, and no local steps 2.829: with equal peers, local steps are 1.1% behind there.

**A longer run** of 4,096 steps of 2,048 tokens: no local steps 3.033; 32 steps with bits 1, 2 gave 3.062; 64 and 128 with bits 2, 2 gave 3.088 and 3.131.

### Where it stops paying

| peers, on the same tokens, bits 1, 2 | 4 | 8 | 16 | 32 | 128 |
| --- | --- | --- | --- | --- | --- |
| 32 local steps | 3.075 | 3.102 | 3.171 | 3.296 | 3.737 |
| no local steps | | 3.054 | | 3.057 | |

One process with 64 exact steps on batches 16 times as large reaches 3.253. That is the most that a larger target could give on such traffic, and local steps beat it at 16 peers and not at 32. So `init` recommends them up to 16.
At 32 peers an outer rate of 1.2 gave 3.282, and 8 local steps 3.174. A peer's step has only 256 tokens there, and 64 at 128 peers. A real one has tens of thousands, so the limit may be higher at 400M. That was not tried.

## Real peers

`python -m bench.local_steps.swarm`, on one busy machine's loopback, before the outer momentum shrank. Bits are worked out from each seal's contributions and their formats, with one update for each peer.

| seed | | rows | held-out loss | bits a parameter | MB sent in all |
| --- | --- | --- | --- | --- | --- |
| 0 | no local steps | 311,000 | 1.484 | 1,473 | 58 |
| 0 | 32 steps, `rot1-2` | 272,000 | 1.481 | 107 | 7.2 |
| 0 | 48, `rot2-2` | 280,000 | 1.486 | 94 | 7.9 |
| 0 | 128, `rot1-2` | 265,000 | 1.594 | 27 | 4.9 |
| 1 | no local steps, on later code that picks finer uploads | 314,000 | 1.463 | 1,840 | 63 |
| 1 | 36, `rot1-2` | 268,000 | 1.511 | 93 | 6.7 |
| 1 | 32, `rot1-2` | 314,000 | 1.490 | 106 | 7.4 |
| 1 | 40, `rot2-2` | 314,000 | 1.462 | 111 | 6.9 |

So `rot2-2` is within 0.15% of the recipe without local steps on a sixteenth of the coded bytes, in both seeds. On the wire it is a seventh to a ninth, since heartbeats outweigh a model of 117,000 parameters.
`rot1-2` was the first default, on the strength of equal peers. Where one peer has three eighths of the weight, its noise does not average out. In the runs of 32 to 48 steps, the middle eight tenths of trainers' epochs came within three steps of the aim.

At four hours a day the simulated club's median member moves 80 to 90 GB a month and the busiest 460 to 550, in seeds 11 to 13 of `scenarios/uneven/capped-club.toml`, which use 95.5 to 96.2% of the compute. Fetching and serving the state each day adds about 100.

The simulated club uses 96.5% of its compute with `rot1-2` and 95.5% with `rot2-2`, in seed 11. In two of three seeds over 300 shards lost their outer momentum in four hours. What that costs was not measured.

## What stands in the way

- **A fiftieth of the bytes costs 7%** in a run of eight epochs, on 15% fewer rows, and 128 steps cost 3% in one process over 32 epochs. Uploads are 0.0064 bytes for each parameter and step at 40 steps, and 0.004 at 64.
- **Every trainer sends as many bits.** Fine uploads from the large shares and coarse ones from the small should halve the noise at equal bytes (worked out). The codecs that choose have a step too coarse for this.
- **The comparison is with `factored`.** `trellis` came later, and learns more.
- **Nothing ran on a graphics card,** or above 530,000 parameters.
