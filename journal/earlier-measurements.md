# Measurements, with their commits

The guides give each current figure once and name no commit. This page has the runs behind those figures and the older runs that they replaced,
each with its commit, as the guides gave them at 5a969e5. The latest runs of village, stampede, five-donors, death-mid-round and simulated open-lexicon are in
[what the fixes cost](bugs/costs.md).

## On one machine, and simulated

All figures are for a 50 MB model at f32 (2 MB in stampede), and no run broke a promise, but for one whose network failed. Each is one run of

    swarmstep lab run scenarios/NAME.toml --out DIR --set run.staleness=S --set seed=N

or of `lab sim` where it says simulated. Nothing was tuned on these seeds. Every run draws the plots below into its folder,
and `swarmstep lab plot DIR` draws them again. Links are emulated; [the kernel's](kernel-links.md) are 4 to 9% slower.

### Village against the baseline

200 real processes on an otherwise idle 32-core machine, the two commits in turn.

| staleness 1 | seed | epochs an hour | epoch, s: median, longest | in sync | sent | MB: median, largest | CPU s an epoch, median peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, fb9ded4 | 101 | 145.7 | 23.7, 33.4 | 0.997 | 1.88 | 225, 686 | 0.94 |
| | 102 | 129.9 | 23.4, 44.0 | 0.997 | 1.96 | 229, 652 | 0.75 |
| | 103 | 150.3 | 23.4, 28.3 | 0.998 | 1.87 | 226, 673 | 0.82 |
| 9585ea5 | 101 | **160.2** | 21.8, 28.2 | 0.998 | 1.84 | 231, 682 | 0.79 |
| | 102 | **174.2** | 20.9, 22.0 | 0.997 | 1.84 | 233, 653 | 0.75 |
| | 103 | **170.6** | 20.7, 25.4 | 0.998 | 1.81 | 232, 665 | 0.76 |
| target | | 150 | 1.5 times | 0.95 | 2.5 | 340, 700 | 2 |

The machine's host was busy during both runs of seed 101 and the baseline's of 103. The first epoch takes 2 to 6 s longer
than it did, since joiners now take turns.

| staleness 0 | seed | epochs an hour | epoch, s: median, longest | in sync | sent | MB: median, largest | CPU s an epoch, median peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, fb9ded4 | 104 | 91.6 | 39.2, 40.0 | 0.998 | 1.89 | 222, 648 | 0.80 |
| | 105 | 91.3 | 38.8, 43.3 | 0.999 | 1.89 | 227, 740 | 0.82 |
| | 106 | 93.1 | 38.3, 39.9 | 0.999 | 1.93 | 223, 653 | 0.74 |
| 3f1f57d | 104 | **101.9** | 35.1, 36.7 | 0.998 | 1.84 | 228, 588 | 0.67 |
| | 105 | **103.0** | 34.6, 36.5 | 0.998 | 1.86 | 231, 594 | 0.68 |
| | 106 | **101.9** | 35.1, 37.0 | 0.998 | 1.85 | 226, 584 | 0.75 |
| target | | 80 | 1.5 times | 0.95 | 2.5 | 340, 700 | 3.5 |

#### After QUIC

Seed 2, shortened on both sides with `--set duration_s=150 --set event.0.at_s=115`, so seven epochs a run. The commits ran in turn on an idle machine, and no run broke a promise.

| | 5a969e5 | 31daad28 |
| --- | --- | --- |
| epochs an hour | 181.1, 182.0, 180.2 | 173.5, 173.5, 172.1 |
| longest epoch, s | 21.0, 21.7, 20.7 | 24.4, 23.2, 23.7 |
| gathering; fetching, s | 1.2; 1.5 to 1.8 | 2.1 to 2.3; 2.5 to 3.1 |
| CPU s an epoch: median peer; busiest | 0.73 to 0.77; 2.9 to 3.0 | 2.26 to 2.28; 7.4 to 7.5 |
| share of the machine in use; share of the time that it was saturated | 0.29 to 0.32; 0.01 at most | 0.85; 0.5 |
| MB: median peer; largest | 232; 601 to 612 | 238; 584 to 600 |

That is 4% slower, at three times the CPU, and the machine now sets the pace. We put it down to QUIC's cost for each byte, but made no run with `SWARMSTEP_QUIC=0` to confirm it.
Village was not timed after the later changes to QUIC, nor again beside fb9ded4. Before QUIC, full runs on three seeds gave 161, 167 and 183, and earlier ones 160 to 182.

#### An hour

Village with its churn for an hour, at 38d02fb, across 30 machines of 2 cores, none of which was the limit
(`--set duration_s=3600 --set event.0.at_s=3530 --lead-s 45`): **180.1 epochs an hour, the longest in 26.8 s, and no violation.** The slowest
catch-up took 40.7 s, and the largest peer peaked at 707 MB. The same hour at cdad738, on 25 machines, gave 179.9 and 26.9 s.

| the 90 peers that stayed: median, largest | second quarter | last quarter |
| --- | --- | --- |
| memory, MB | 227, 652 | 229, 649 |
| open files | 38, 120 | 37, 113 |
| disk, MB | 3.0, 53.2 | 6.4, 56.4 |

**The disk is not quite flat.** The log of seals grows by about 7 MB an hour here, until it is turned over at 256 MB; a volunteer keeps two.

An earlier hour, with 64 peers on a draft of c4ba355, had one catch-up of 66 s while the churn went on; it is not traced.

### Open-lexicon, simulated

800 peers online of 3,000, at ed3b36b. Seed 1 is the scenario's own.

| | seeds 1, 81, 82: epochs an hour | longest epoch / median | in sync | sent | before (35a08df, seed 1) | target |
| --- | --- | --- | --- | --- | --- | --- |
| staleness 1, the default | **177.4, 181.3, 178.4** | 1.07, 1.08, 1.07 | 0.999 | 1.82 to 1.85 | 152.5 | 150 |
| staleness 0 | **103.8, 104.6, 102.9** | 1.01, 1.05, 1.16 | 0.999 | 1.82 to 1.83 | 88.4 | 80 |

At staleness 1 nearly everyone who can contribute computes all the time. DSL cannot: its upload takes two epochs. Without
it the swarm's compute allows about 190 epochs an hour, so only fewer bytes can give much more.

At staleness 0 cable's upload and the wait for the update are idle time. The [journal](spreading.md) has the steps
that led here, and [the designs that lost](trade-offs.md).

On a hundred real machines it closes 177 and 103.

### With fewer bytes

Village with `--set run.codec=int8` at staleness 1, as real processes on 25 machines, none of which was the limit (09b7f62):

| seeds 361, 362, 363 | epochs an hour | DSL's samples used: dialable; not | longest epoch / median | MB: median, largest |
| --- | --- | --- | --- | --- |
| measured | **217.7, 224.7, 223.9** | 82%, 92%, 91%; 87%, 90%, 91% | 1.25, 1.07, 1.08 | at most 226, 426 |
| target | 210 | 70% | | |

The capacity plan has the 400M model.

### The three failures

All on real processes. Runs of shortened or altered scenarios, made to find a fault, are in the journal. Death-mid-round has
not been run on real processes at staleness 0 since the work on speed, nor village at f32 since 9585ea5 and 3f1f57d.

#### Death-mid-round

128 peers on an otherwise idle 32-core machine at staleness 1, the two commits in turn. The targets are 200 epochs an hour,
and a longest epoch at most 8 s above the median.

| seeds 301, 302, 303 | epochs an hour | longest epoch above the median, s |
| --- | --- | --- |
| 24efb8a | 250.1, 252.1, 248.2 | 5.6, 3.6, 8.4 |
| 1e695a4 | **250.5, 252.9, 256.7** | **4.0, 3.7, 3.3** |

Three runs do not show the gain: the ranges overlap. In 80 simulated runs at both stalenesses the longest epoch was over 8 s
above the median in 2, against 6 before. **So the target is still missed now and then**, when
[three or four peers are lost in one close](collapsing-links.md#not-losing-the-draft). Seed 61 at 29a34dc gave 243
an hour and 8.6 s. Seed 311 at 1e695a4, on a machine that was three times oversubscribed, gave 215 and 23.5 s.

Fetching took 3.5 s there, against 1.6 s in the simulator. The cause was [yamux's window](kernel-links.md).

#### Stampede

| | staleness | epochs an hour | longest / median | worst imbalance | ungrouped | DHT load, busiest / median |
| --- | --- | --- | --- | --- | --- | --- |
| one machine, seed 62, ed3b36b | 1 | 279 | 1.26 | 1.07 | 0 | 5.0 |
| 25 machines, seed 323, 9c534f0 | 1 | 278 | 1.48 | 1.22 | 0 | 4.6 |
| 25 machines, seed 324, 9c534f0 | 0 | 179 | 1.18 | 1.07 | 0 | 6.1 |
| target | | | 1.5 | 1.25 | 0.01 | 10 |

The lab said of each that the machines had set the pace. At 29a34dc, before [a fix](spreading.md#what-failed), it
was 215 epochs an hour, a ratio of 1.64 and an imbalance of 2.67. The median peer's busiest DHT second is its one Kademlia
bootstrap. **The simulator leaves that out, and its ratio is about 40**, which is the truer one for a running swarm
([journal](stampede.md)).

#### Five-donors

| | staleness | epochs an hour | slowest catch-up, s | most state sent, MB | rate before the cut, after the healing |
| --- | --- | --- | --- | --- | --- |
| one machine, seed 61, 29a34dc | 1 | 223 | 7.1 | 67 | ratio 0.87 |
| 25 machines, seed 321, 9c534f0 | 1 | 180 | 6.2 | 68 | 274, 206: **0.75, missed** |
| 25 machines, seed 322, 9c534f0 | 0 | 123 | 6.8 | 115 | 134, 116: 0.86 |
| seed 321 again, 8abb9ef | 1 | 208 | 13.9 | 142 | 162, 230 |
| seed 322 again, 8abb9ef | 0 | 130 | 7.3 | 94 | 126, 134 |
| target | | | 60 | 200 | ratio 0.8 |

- Most of the machines were the limit in each. Owners on them were [wrongly taken for collapsed](collapsing-links.md#links-that-only-seem-to-collapse),
  which 8abb9ef makes cheaper but does not end: its first minute at staleness 1 was slow for that reason.
- The last run's report lists eight late catch-ups. They are the eight peers of one machine whose network was down for the
  first 80 s, which the lab was not told. They had caught up 7 s after the first of them got through.
- A cut that lands while an epoch is closing costs that epoch 34 to 93 s: five survivors of 205 are slow to find each other.
- The median peer peaks at about 400 MB, and the largest at 630 to 860 MB.

## On a hundred machines

**Open-lexicon closes 175 to 178 epochs an hour on real processes**, and the simulator is within 7% of the five runs that it repeated. All have
50 MB at f32, and are played across hosts:

    swarmstep lab run scenarios/NAME.toml --hosts ... --place N --start-at T --lead-s 60 --set run.staleness=S --out log
    swarmstep lab merge log-* --out DIR

The machines were virtual, with 2 cores and 8 GB each, and not all had the same speed of processor, which we did not measure. Home links are emulated
inside each peer, on top of the real network. Every run of these scenarios that we made is here, and the checker found no violation in any.
Runs of the smaller ones with anchors are [in the journal](one-history.md#what-it-costs-and-what-was-run).

### Rates

| scenario, seed, commit | staleness | epochs an hour | simulated | epoch, s: median, longest | machines' CPU, %: median, busiest | their GB: median, most | machines that were the limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| open-lexicon, 1, d5691f6 | 1 | **177.1** | 177.8 | 20.3, 21.6 | 37, 52 | 3.0, 3.6 | 3 |
| open-lexicon, 331, 9c534f0, for 240 s | 1 | 173.1 | | 20.7, 24.7 | 28, 42 | 2.8, 3.1 | 0 |
| open-lexicon, 371, c936895, on 96 machines | 1 | **177.9** | | 20.3, 21.5 | 41, 55 | 3.0, 3.8 | 5 |
| open-lexicon, 901, e6ececf | 1 | **175.6** | 177.7³ | 20.4, 22.9 | 46, 57 | 2.9, 3.6 | 6 |
| open-lexicon, 1402, f915479, with anchors | 1 | **175.2** | 177.0⁴ | 20.5, 22.7 | 49, 69 | 3.0, 4.1 | 20 |
| open-lexicon, 1, 1c89e72 | 0 | **102.9** | 104.0¹ | 34.9, 36.0 | 25, 35 | 2.8, 3.4 | 3 |
| lexicon-peak (1,000 online), 1, 54bd3fe | 1 | **188.3** | 200.2 | 18.7, 24.8 | 50, 74 | 3.7, 4.5 | 31 |
| partition-heal, 5, d5691f6 | 1 | 161.3 | 165.1² | 20.6, 40.5 | 34, 52 | 2.9, 5.7 | 1 |
| partition-heal, 381, c936895, on 96 machines | 1 | 161.6 | | 20.7, 28.9 | 41, 55 | 3.1, 3.8 | 6 |
| partition-heal, 902, 38d02fb | 1 | 156.2 | | 20.7, 47.1 | 46, 71 | 3.3, 4.3 | 4 |
| target | | 150, or 80 at staleness 0 | within 10% | 1.5 times | | | |

¹ At d5691f6. ² At 54bd3fe, where three peers were [late at the start](real-machines.md#two-epochs-behind-at-the-start); that is fixed.
³ At 38d02fb, where seed 1 at staleness 0 gives 101.6. ⁴ Seed 1.

- **partition-heal:** everyone had caught up 23.6 s after the healing (target 60). The rate was 175.9 before the cut and
  167.0 in the 90 s after the healing: 95% (target 80%). The simulator gave 175.5 and 160.2 at the same commit. The
  longest epoch is the one in which the cut fell. Seed 381 gave 10.1 s, and 175.4 and 160.0: 91%.
  Seed 902 gave 9.7 s, and 170.7 and 164.8: 97%.
- **Memory:** the median peer peaked at 216 to 270 MB, and the largest at 720 to 940 MB (919 MB at e6ececf), and at 1,002 MB at f915479. That is above the 700 MB that
  village keeps. In partition-heal two peers passed 3 GB, through [a bug](real-machines.md#one-owner-for-a-whole-group)
  that is now fixed. In the run after that the largest took 998 MB, and with seed 902 1,341 MB: the two largest doubled
  in the epoch of the cut, and stayed there.
- Peers were in sync for at least 99.5% of their time, and sent 1.8 to 1.9 gradients an epoch.

### Real delay and loss

Open-lexicon for 300 s (seed 351, 8abb9ef) on three sites, with real round trips of 40, 60 and 80 ms between them and 1% of
packets lost each way: **175.9 epochs an hour**, median 20.4 s and longest 22.4 s. The machines used 39% of their CPU (the
busiest 58%) and 2.9 GB; four were the limit.

**That flatters.** This network's packets are 60 kB, and its machines run BBR. With 1,500-byte packets the same loss
costs far more.

### Partitions, freezes and power cuts

One run of open-lexicon (seed 341, 720 s, a checkpoint every 5 epochs, a draft of 8abb9ef), under its usual churn.

| at, s | fault | the longest epoch then, s |
| --- | --- | --- |
| 49 to 129 | a real partition: 25 machines cut off from 75 | 40 |
| 203 to 251 | five machines frozen, for 15 to 40 s each | 28 |
| 470 | power cut on all five holders of checkpoint 20, 19 s after it was called saved; back after 15 s | 22 |
| 495 | three machines destroyed | 21 |
| 557 | **power cut on all 97 that were left**, about a second after checkpoint 25 was called saved; back after 5 s | 83 |

The power cuts dropped whatever had not been synced. Afterwards **all 14 stored checkpoints were read back whole, and no
peer's epoch went back.** Two epochs were discarded on abandoned branches. The run closed 148 epochs an hour in all, and its
machines used 29% of their CPU (the busiest 44%) and 3.1 GB (at most 5.6).

### The holders come back last

The power of every machine was cut at once, which dropped whatever was not synced. Those that had signed for the saved checkpoint were started last.
Village had a checkpoint every 5 epochs.

| scenario, seed, commit | machines | saved, and newest epoch, at the cut | holders back after, s | what the others did meanwhile | epochs lost |
| --- | --- | --- | --- | --- | --- |
| village, 1401, a draft of 462ec17 | 26 | 10, 12 | 114 | waited for a state, and told no epoch | **0** |
| village, 1403, f915479 | 26 | 15, 15 | 73 | went on after 43 s, from two copies that had been stored too late for the anchor | **0** |
| five-donors, f915479 | 24 | 10, 18 | 74 | waited for a state, and told no epoch | **0** |

Every stored checkpoint was read back whole, and the checker found no violation. In the first and the last, the swarm told its epoch again 11 s and 15 s
after the holders were back.

### What this does not show

- Real home routers, or clocks that disagree.
- The checker recomputed, bit for bit, only the first one or two updates, and only in six runs.
  For the rest it compares hashes and samples.
- Hosts cannot aim a fault at a decider, so death-mid-round runs on one machine only.

## The 400M model

The project's owner simulated 88 epochs an hour and about 590 MB a volunteer and epoch at 5a969e5. That was on lexicon-400m, a scenario that is not in this repository:
open-lexicon's classes with 1,600 MB of padding and `init`'s choices, on seed 13, for 1,200 s with churn in the first 600.
We repeated that once at 5a969e5, with the command below and `--set seed=13 --set duration_s=1200 --set event.0.at_s=600`: 91.0 epochs an hour, a median epoch of 38.4 s, a longest of 58.8 s, and no violation.
The median peer moved 325 MB an epoch, and the busiest 2,126 MB. We did not trace the difference from 88.

All other runs below are of open-lexicon itself, with churn for all or nearly all of their length:

    swarmstep lab sim scenarios/open-lexicon.toml --out DIR --set run.codec=rot2-4 --set run.padding_mb=1600 --set run.padding_optimizer=adamw

### Epochs

**Plan for 75 epochs an hour**, or one every 48 s, where compute alone would allow 240. Twenty-five minutes at full size gave 82, and so did
an hour with 200 online, with newcomers coming throughout and no violation (both simulated, on drafts of 94f2b32). Ten minutes at
full size at 38d02fb gave 80. The pace follows the number of dialable peers on fibre: hours with 64 online gave 68 to 87.

| codec | epochs an hour, simulated: 800 online | 200 online | `init`'s estimate, worked out | loss over `f32`, measured on small models |
| --- | --- | --- | --- | --- |
| `f32` | | stopped after five | 8 | |
| `int8` | 50¹ | 49, and losing peers | 32 | 0.0% to 0.1% |
| **`rot2-4`** | **82**; 85, 82¹ | 80 | 85 | 0.3% to 1.3% |
| `rot1-4` | 88; 92¹ | 91 | 85 | 0.5% to 3.4% |
| `rot2-3` | 96, 93¹ | 95 | 100 | 0.9% to 2.5% |
| `rot2-2` | 104, 101¹ | 103 | 102 | 1.3% to 3.0% |
| `rot1-2` | 135¹ | 136 | 151 | 1.9% to 2.3%; not run at the real batch |

¹ Seeds 401 and 402, at 54bd3fe, before donors served the furthest newcomer first. The first epoch took 120 to 300 s, and
621 s with `rot1-2`: [its roles are dealt blind](big-model.md#the-first-epoch). The whole table is from before 94f2b32.

The estimate takes the longer of two things: cable's upload and the steps to the seal
(37 s here), and the spreading of the update by those who can be dialled (42 s). It was shaped on the 200-peer runs of
`rot2-4`, `rot1-4`, `rot2-2` and `rot1-2`, so only the other figures test it. It leaves out newcomers and the time to
compute. It is too low for `int8`, where fibre closed epochs without cable.

### One group on real machines

full-group is 32 peers of the same mix with the same 4.8 GB state, and two that lose their disks. We
played it across 32 virtual machines of 4 cores and 16 GB, with `--lead-s 80`, before and after the work on newcomers.

| one run each | epochs an hour | epoch, s: median, longest | newcomer on fibre, s | on cable | peak GB: median, largest | promise 4 |
| --- | --- | --- | --- | --- | --- | --- |
| measured at 532af87 | 86.2 | 42.8, 47.9 | 177 | 305 | 6.7, 7.4 | **broken twice** |
| simulated there | 87.9 | 37.5, 50.7 | 131 | 251 | | broken once |
| measured at 0428f86 | 86.7 | 38.3, 71.4 | 87 | 176 | 6.7, 7.2 | kept |
| simulated there | 90.3 | 36.4, 65.5 | 82 | 172 | | kept |

No machine was the limit: the busiest used 21% of its processors. The whole process, with its encryption and stand-in trainer, took
9.4 core-seconds an epoch on the median peer and 23 on the busiest (7.4 and 17 before). The stand-in holds its 1.6 GB gradient only
while it cuts it, so these peaks may be less than a real trainer's peer would reach.

### A newcomer

| simulated, `rot2-4`: median and slowest, in s | epochs an hour | fibre, 500 Mbit/s | cable, 300 | DSL, 60 | median without DSL, by thirds of the run | violations |
| --- | --- | --- | --- | --- | --- | --- |
| the state alone, worked out | | 77 | 128 | 640 | | |
| with its updates, every 44 s, worked out | | 80 | 137 | 990 | | |
| 800 online, 25 minutes | 82 | 91, 128 | 148, 172 | 1,099, 1,125 | 145, 146, 145 | 0 |
| 200 online, an hour, seed 1 | 82 | 95, 122 | 150, 184 | 1,119, 1,164 | 148, 146, 147 | 0 |
| the same, seed 2 | 88 | 92, 116 | 151, 172 | 1,120, 1,234 | 144, 130, 149 | 0 |
| 64 online, an hour, seed 3 | 86 | 96, 112 | 155, 167 | 1,186, 1,230 | 101, 145, 150 | 0 |
| the same, seed 4 | 87 | 91, 101 | 150, 157 | 1,141, 1,173 | 147, 145, 150 | 0 |
| the same, seed 1: short of dialable fibre | **68** | 110, 196 | 159, 250 | 1,054, 1,274 | 149, 149, 175 | **1** |

Seed 2 at 200, and seeds 1 and 4 at 64, are at 94f2b32, and the others on drafts of it. For runs this long, add `--set duration_s=3600 --set event.0.at_s=3300`, or
the scenario's calm stops all arrivals after 520 s. DSL's figures are of the few who finished before the run or their stay ended.

## From 50 peers to 10,000

The sweep in [the guide](../docs/scaling.md) is of 1940007, on seed 32. The second run of 10,000 peers (seed 33, 200 s) is of f0debd0. [ten-thousand](ten-thousand.md) has the others.

## Against hivemind

hivemind's runs were at 040b9bc. Ours were at 532af87, as were the runs without DSL and those against the lab's emulation. Earlier, on a busy machine, hivemind made 130 and 84 epochs an hour without DSL.

### Every run

Rates are epochs an hour, and times are seconds. Cores include the routers'.

| hivemind | fault | rate | median, longest | samples | contributors | hashes | MiB | cores | after the fault: epochs | samples | hashes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| overlap | kill | 62.3 | 57.9, 60.0 | 1805-1844 | 40 | 40 | 1019, 1553 | 7.3 | 90 | 40 | 39 |
| | kill | 45.9 | 78.4, 78.6 | 1735-1786 | 39 | 39-40 | 1016, 1553 | 6.8 | 90, 90 | 36, 15 | 39 |
| | kill | 62.2 | 57.2, 61.5 | 1808-1833 | 40 | 40 | 1028, 1555 | 7.9 | 90 | 40 | 39 |
| | freeze | 58.2 | 61.9, 62.0 | 1804-1828 | 40 | 40 | 1011, 1585 | 7.0 | 90 | 40 | 39 |
| | freeze | 61.8 | 58.1, 59.8 | 1775-1915 | 40 | 40 | 1038, 1560 | 8.2 | 90 | 40 | 39 |
| | freeze | 61.0 | 59.5, 60.4 | 1767-1842 | 40 | 40 | 1017, 1579 | 7.7 | 90 | 40 | 39 |
| no overlap | kill | 52.8 | 68.1, 69.0 | 1739-1786 | 40 | 40 | 1019, 1574 | 7.0 | none in 253 | | |
| | kill | 53.0 | 67.9, 68.3 | 1740-1771 | 40 | 34-40 | 1020, 1543 | 7.2 | none in 254 | | |
| | kill | 52.9 | 68.1, 69.1 | 1730-1777 | 40 | 40 | 1028, 1545 | 6.6 | none in 255 | | |
| | freeze | 53.0 | 67.9, 68.8 | 1756-1770 | 40 | 40 | 1010, 1568 | 7.0 | 174 | 1725 | 39 |
| | freeze | 52.7 | 68.3, 69.2 | 1740-1776 | 40 | 40 | 1009, 1556 | 7.1 | 173 | 1717 | 39 |
| | freeze | 43.3 | 83.2, 98.6 | 1722-1736 | 39-40 | 37-40 | 1012, 1543 | 5.8 | none in 253 | | |

With overlap, most of its peers wait out the round's 90 s timeout and step on their own gradient alone: that is the 40 samples.
Without, a minority goes on in small groups, and the rest time out and then try to fetch its state. Its hashes differ without any
fault too, since each peer adds a difference to its own gradient and rounds in its own way. We did not measure by how much.

| swarmstep | fault | rate | median, longest | samples | contributors | hashes | MiB | cores | after the fault: epochs | samples | hashes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| overlap | kill | 165.4 | 22.3, 23.9 | 1663-1731 | 18-30 | 1 | 825, 1165 | 10.6 | 25, 23, 23, 21 | 1664-1734 | 1 |
| | kill | 164.3 | 22.0, 22.6 | 1643-1735 | 28-30 | 1 | 823, 1130 | 10.5 | 24, 22, 24, 23 | 1647-1698 | 1 |
| | kill | 164.4 | 22.1, 22.8 | 1669-1810 | 24-31 | 1 | 824, 1149 | 10.7 | 26, 22, 24, 24 | 1645-1701 | 1 |
| | freeze | 161.5 | 22.9, 23.5 | 1658-1829 | 25-31 | 1 | 827, 1160 | 10.6 | 24, 23, 23, 23 | 1660-1768 | 1 |
| | freeze | 166.3 | 21.6, 22.8 | 1638-1733 | 28-30 | 1 | 815, 1144 | 10.5 | 24, 23, 22, 23 | 1659-1714 | 1 |
| | freeze | 164.9 | 21.9, 22.5 | 1684-1780 | 29-31 | 1 | 827, 1144 | 10.6 | 25, 24, 22, 22 | 1640-1744 | 1 |
| no overlap | kill | 98.1 | 37.0, 37.4 | 1643-1730 | 31-32 | 1 | 733, 1061 | 6.4 | 41, 40, 39 | 1648-1705 | 1 |
| | kill | 95.0 | 37.2, 40.5 | 1674-1711 | 31-32 | 1 | 748, 1074 | 6.0 | 40, 38, 39 | 1678-1719 | 1 |
| | kill | 98.3 | 36.5, 37.2 | 1655-1728 | 31-32 | 1 | 748, 1071 | 6.2 | 40, 39, 38 | 1682-1726 | 1 |
| | freeze | 97.7 | 36.9, 37.4 | 1638-1718 | 31-32 | 1 | 748, 1116 | 6.4 | 47, 39, 38 | 1697-1722 | 1 |
| | freeze | 97.4 | 36.7, 38.3 | 1674-1721 | 31-32 | 1 | 747, 1099 | 5.9 | 41, 39, 40 | 1695-1747 | 1 |
| | freeze | 96.6 | 37.1, 38.3 | 1658-1736 | 31-32 | 1 | 732, 1090 | 6.1 | 40, 39, 40 | 1648-1707 | 1 |

With overlap our first counted epoch is short (18 to 21 s) and often has the fewest contributors. By median epochs the ratio is
still 2.7. After the fault, with one fibre peer fewer, we made 150 to 157 an hour with overlap and 87 to 92 without.

#### Our earlier runs

These are not in the medians.

| swarmstep | fault | rate | median, longest | samples | contributors | hashes | MiB | cores | after the fault: epochs | samples | hashes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f32, overlap | freeze | 163.3 | 22.1, 23.5 | 1659-1789 | 26-32 | 1 | 826, 1157 | 7.1 | 26, 22, 23, 24 | 1684-1751 | 1 |
| f32, overlap, busy | kill | 145.9 | 24.3, 29.9 | 1706-1927 | 23-32 | 1 | 827, 1134 | full | 28, 24, 26, 24 | 1643-1740 | 1 |
| f32, no overlap, busy | kill | 96.2 | 37.4, 38.0 | 1668-1733 | 30-32 | 1 | 733, 1062 | full | 41, 39, 38 | 1646-1739 | 1 |
| int8, overlap | kill | 196.3 | 18.1, 20.6 | 1589-1760 | 30-39 | 1 | 766, 880 | 8.0 | 17-18 | 1638-1738 | 1 |
| | kill | 213.1 | 17.2, 17.6 | 1599-1764 | 32-38 | 1 | 761, 884 | 7.8 | 17-18 | 1641-1757 | 1 |
| | kill | 210.4 | 16.9, 18.0 | 1586-1849 | 34-39 | 1 | 763, 881 | 7.1 | 17-18 | 1665-1729 | 1 |
| | freeze | 203.2 | 17.6, 19.7 | 1585-1735 | 32-38 | 1 | 764, 875 | 8.2 | 17-19 | 1652-1737 | 1 |
| | freeze | 209.9 | 17.4, 17.5 | 1625-1862 | 35-38 | 1 | 760, 877 | 7.8 | 17-18 | 1672-1747 | 1 |
| | freeze | 211.8 | 17.1, 17.7 | 1611-1769 | 35-38 | 1 | 763, 877 | 7.1 | 17-18 | 1641-1742 | 1 |
| int8, no overlap | kill | 145.1 | 24.6, 25.7 | 1622-1690 | 38-40 | 1 | 694, 814 | 5.1 | 25-26 | 1631-1754 | 1 |
| | kill | 144.3 | 24.8, 25.4 | 1585-1673 | 36-39 | 1 | 708, 853 | 4.9 | 25-26 | 1664-1729 | 1 |
| | freeze | 142.8 | 25.1, 25.5 | 1581-1682 | 37-40 | 1 | 706, 822 | 5.1 | 25-26 | 1652-1739 | 1 |
| | freeze | 143.9 | 25.0, 25.9 | 1579-1675 | 36-39 | 1 | 696, 814 | 4.6 | 25-26 | 1669-1744 | 1 |

The first was at 838e677, alone on 24 cores of a nearly idle machine. The busy ones were at 1c89e72, one at a time, on 12 cores
that other work kept full. The int8 ones were at 09b7f62 on a quiet machine, and were
[meant to be f32](against-hivemind.md#a-mistake). Their victim took in a quarter of the bytes, so it was struck late, and
perhaps not while summing. Where they read under the target of 1,638 samples,
[the gauge is wrong](against-hivemind.md#too-few-samples-at-int8): it is exact only at f32.

### Without DSL

**Most of our lead comes from not waiting for the eight DSL peers,** who need 40 s to send a gradient. hivemind counts all forty peers in every epoch, and we count those who are in time.
Without them we are only 1.2 times as fast, and miss both targets:

| epochs an hour: 32 peers, no fault, one run each | hivemind | swarmstep | ratio |
| --- | --- | --- | --- |
| overlap | 134 | 167 | 1.24 |
| no overlap | 82 | 99 | 1.20 |

    sed '/^name = "dsl"$/,$d' bench/versus/forty.toml | sed '$d' > no-dsl.toml
    bench/versus/run --scenario no-dsl.toml --faults none --runs 1 --side-by-side 2 --tune matchmaking_s=15

That swarm's compute allows 189 epochs an hour with overlap. Without overlap, its compute and cable's upload allow 118.

For this model `init` would choose `int8`, with which the DSL peers count too. All forty then closed 196 to 213 epochs an hour with overlap (six runs), and 143 to 145 without (four).
hivemind can compress gradients as well, but was not run so.

## Training, and other systems

- The two runs of [the GPT under churn](../docs/training.md) were at 86af02d, where `--epochs 200` had to be given. At epoch 206 all sixteen peers had the state `e7949bf0` at staleness 0, and `2730e45c` at staleness 1.
- The manylinux wheel and the runs under Wine were at 44e2031. The type checks for Windows and macOS were at 9585ea5.
- The runs with 1% loss and Cubic were at 1f3d4dd, and the collapsing links at 5765413.
