# The guides' figures before 0.2.0

These sections stood in the guides until the manual was halved. They were measured on 0.1.0, but for those marked *now*, which are of 4bbcaec5.
[An earlier page](earlier-measurements.md) has the commits.

## Epochs an hour

Each number is one run, and the latest comes first. The runs in a cell can be of different versions and seeds. [The journal](earlier-measurements.md) has their commits.

| scenario | peers online | run on | staleness 1 | staleness 0 | target at 1, and at 0 |
| --- | --- | --- | --- | --- | --- |
| open-lexicon: an ordinary day, with 3,000 enrolled | 800 | 96 to 100 machines | **175**, 176, 178, 177, 173 | **103** | 150, 80 |
| | | the simulator | *now* **177**, 177; earlier 171 to 181 | 102; earlier 103 to 105 | |
| lexicon-peak: 200 more join in one second | 1,000 | 100 machines | 188 | | |
| partition-heal: 200 are cut off for two minutes | 800 | 96 to 100 machines | 156, 162, 161 | | |
| village: a quarter of open-lexicon | 200 | one machine | *now* 161, **167**, 183 on three seeds; earlier 160 to 182 | 102, 103, 102 | 150, 80 |
| village for an hour | 200 | 25 to 30 machines | 180, 180 | | |
| village with the codec `int8` | 200 | 25 machines | 224, 225, 218 | | 210 |
| stampede: all finish at the same moment | 1,000 | one machine | 281, 280; earlier 279 to 281 | | |
| | | 25 machines | 278 | 179 | |
| death-mid-round: peers die or freeze in nearly every epoch | 128 | one machine | 234; earlier 243 to 259 | | 200 |
| five-donors: a cut leaves the newest state on five peers | 205 | one machine | 231, 231; earlier 223 | | |
| | | 25 machines | 208, 180 | 130, 123 | |

In stampede and five-donors the machines set the pace, and not the links. So did 31 of lexicon-peak's machines, and up to 20 of open-lexicon's.
The simulator was within 7% of each of the five runs on a hundred machines that it repeated. Its latest run has one epoch of 32 s, which we have not traced.


## Where an epoch's time goes

![Where an epoch's time goes on simulated open-lexicon at staleness 1](../docs/plots/lexicon-staleness-1.svg)

At staleness 1 nearly everyone who can contribute computes all the time. DSL cannot contribute, since its upload takes two epochs.
The others' compute allows about 190 epochs an hour, so only a smaller [codec](../docs/settings.md#which-codec) can give much more. With `int8`, 82 to 92% of DSL's samples count.

![The same at staleness 0](../docs/plots/lexicon-staleness-0.svg)

At staleness 0 machines idle during cable's upload, and while they wait for the update.

![Each epoch of a run of open-lexicon on a hundred machines](../docs/plots/hundred-machines.svg)

On a hundred machines the median epoch takes 20.3 to 20.7 s, and the longest 21.5 to 24.7 s. With real round trips of 40 to 80 ms between three sites and 1% of packets
lost each way, one run of 300 s still closed 176 epochs an hour. That network had 60 kB packets and BBR, however, and was carried by TCP.


## What a peer uses

| at staleness 1 | village, three runs | open-lexicon and its variants, nine runs | target |
| --- | --- | --- | --- |
| peak memory of the median peer | 231 to 233 MB | 216 to 270 MB | 340 MB |
| peak memory of the largest peer | 653 to 682 MB | 720 to 1,002 MB, and 1,341 MB after a partition | 700 MB |
| gradients that a peer sends in an epoch | 1.8 | 1.8 to 1.9 | 2.5 |
| share of its time that a peer is in sync | 99.7% or more | 99.5% or more | 95% |
| CPU time of the median peer in an epoch | 0.8 s | | 2 s |

In the latest runs on one machine, the median peer told its first epoch 11 s after it started in village, and 17 s in stampede.

Memory and open files stay flat over an hour of churn (village on 30 machines, with `--set duration_s=3600 --set event.0.at_s=3530 --lead-s 45`). In that hour the longest epoch took 27 s,
the slowest catch-up 41 s, and the largest peer 707 MB. The log of seals grows by about 7 MB an hour, [up to 512 MB](../docs/audit.md).

![Memory, disk and open files over an hour of village](../docs/plots/an-hour.svg)


## What failures cost

| scenario | figure | measured | target |
| --- | --- | --- | --- |
| death-mid-round | longest epoch above the median | 3.3 to 4.0 s in three runs, but [the latest missed](#missed-targets) | 8 s |
| stampede, three runs | longest epoch over the median | 1.18 to 1.48 | 1.5 |
| | imbalance of the groups' sizes | 1.07 to 1.22 | 1.25 |
| | peers left without a group | none | 1% |
| five-donors, five runs | slowest catch-up | 6 to 14 s | 60 s |
| | most state that one donor sent | 67 to 142 MB | 200 MB |
| | rate after the healing, over the rate before the cut | 0.86 or more in four runs, and 0.75 in one | 0.8 |
| partition-heal, three runs | time until everyone had caught up | 10 to 24 s | 60 s |
| | rate after the healing, over the rate before the cut | 0.91 to 0.97 | 0.8 |

![Each epoch of a run of death-mid-round](../docs/plots/death-mid-round.svg)


## Power cuts and partitions

These are real faults on real machines. A power cut drops whatever was not synced to the disk.

One run of open-lexicon on 100 machines lasted 720 s, with its usual churn and a checkpoint every 5 epochs:

| at, s | fault | longest epoch then, s |
| --- | --- | --- |
| 49 to 129 | 25 machines are cut off from the other 75 | 40 |
| 203 to 251 | five machines are frozen, for 15 to 40 s each | 28 |
| 470 | all five holders of a checkpoint lose power for 15 s, 19 s after it was saved | 22 |
| 495 | three machines are destroyed | 21 |
| 557 | all 97 machines lose power for 5 s, a second after a checkpoint was saved | 83 |

**All 14 stored checkpoints were read back whole, and no peer's epoch went back.** Two epochs were discarded on abandoned branches. The run closed 148 epochs an hour.

In three more runs every machine lost power at once, and the holders of the saved checkpoint were started last. **No epoch was lost.**

| scenario | machines | saved and newest epoch at the cut | holders back after | what the others did |
| --- | --- | --- | --- | --- |
| village | 26 | 10, 12 | 114 s | waited, told no epoch, and went on 11 s after the holders were back |
| village | 26 | 15, 15 | 73 s | went on after 43 s, from two spare copies |
| five-donors | 24 | 10, 18 | 74 s | waited, told no epoch, and went on 15 s after the holders were back |


## Missed targets

- **Several deaths in one close can cost more than 8 s.** That happened in 2 of 80 simulated runs of death-mid-round, when three or four peers were lost together.
  The latest real run had an epoch of 47 s and a peer at 2.9 GB, which we have not traced. On a machine with three times too much work, one epoch was 23.5 s over the median.
- **An epoch in which a link collapses takes 25 to 86 s** (the scenario collapsing-links, 28 simulated runs).
- **A cut that falls while an epoch closes costs that epoch 34 to 93 s** in five-donors, since five survivors of 205 are slow to find each other.
  Overloaded machines can also be taken for collapsed links, which costs time.
- **[Overload](overload.md) slows a swarm more than it must** (*now*, `scenarios/overload` on four cores). 300 peers that start together close their first epoch after 49 to 53 s, where the simulator takes 24.
  A healing of 200 peers keeps 74 to 85% of the rate, where we aimed at 80. With about one core for all, no epoch closed for 80 s.
- **A holder's memory grows by about 5 kB with each checkpoint that it keeps,** in a swarm of six (*now*, `scenarios/overload/soak.toml`). We have not seen it level off.
- **The largest peer can take over 700 MB:** [on open-lexicon](#what-a-peer-uses), and up to 860 MB in five-donors.
- **In a stampede the busiest peer has about 40 times the median peer's [DHT load](../docs/hivemind.md#what-is-in-the-dht),** where we aimed at 10. That is simulated.
  Real processes show 4.6 to 6.1, but only because each peer's one Kademlia bootstrap raises the median.
- **One catch-up took 66 s** in an hour of churn with 64 peers. We have not traced it.
- [Lines that lose packets](../docs/networks.md#limits) are slow where UDP is blocked.


## What would break at 100,000

This is worked out for the same links and model, and not measured. There would be 3,125 groups, and still 191 chunks of 262 kB.

| in the order in which they break | at 10,000 | at 100,000 | breaks at about |
| --- | --- | --- | --- |
| **1. An owner at the second level:** connections in an epoch | 312, which stay for 90 s | 3,125 | 10,000 to 15,000 |
| its bytes in, and out again | 82 MB: 1.3 s and 2.2 s on fibre | 820 MB: 13 s and 22 s | 30,000, where an epoch passes 25 s |
| **2. The roster:** its size | | | 32,768. Further peers only follow |
| **3. The round's leader:** followers | 500 | 3,300 | 43,000, by inbound connections |
| the groups' lists of members, each second | 0.6 MB | 6 MB | |
| **4. The seal,** which every peer checks and keeps | 1.4 MB, or 0.24 GB of disk an hour | 14 MB, or 2.4 GB an hour | 100,000 |
| compressed, as it travels | 0.15 MB | 1.2 MB | not yet: 1% of a peer's bytes |

The second level breaks first. A chunk has one owner, so beyond about 3,000 peers no more owners can share the work. Each takes a part from every group, and serves its chunk of the update to every group,
though it keeps track of 512 neighbours at most. Smaller chunks would spread the bytes, but not the connections.

Three changes would be needed, and none is built:

- **A third level,** for 1 and 3. About 32 groups would form a region of 1,000 peers, which sums as a whole swarm does today. Adding 100 regions is then the load of 3,200 peers in the table.
  That costs one more hop up and one down, so an epoch would take about 23 s.
- **A seal of summaries,** for 2 and 4. It would name each region's roster and contributions by a signed hash, with a count of samples and a range of sample ids, in about 0.2 MB. Peers would find other regions' leaders
  through Kademlia. Each would check only its own region for samples that count twice, where today it checks them all. `swarmstep audit` could still fetch every list.
- **Invitations that name many peers,** or a host name that resolves to many, since a dozen newcomers would arrive each second.

## Emulated links and the kernel's

The same swarm shows how far the lab's emulated links can be trusted. The target is a rate within 10%. Each figure in the first two columns is one run of:

    swarmstep lab run bench/versus/forty.toml --out DIR --set duration_s=240 --set seed=N --set run.staleness=S [--kernel-links]

| epochs an hour | emulated links | the kernel's links | the PyTorch peers above: median, slowest |
| --- | --- | --- | --- |
| staleness 1, seed 2 | 179.6 | 168.8 (-6.0%) | -8.3%, -10.1% |
| staleness 1, seed 101 | 169.5 | 162.3 (-4.2%) | |
| staleness 0, seed 2 | 108.1 | 98.4 (-9.0%) | -9.8%, -12.1% |
| staleness 0, seed 101 | 100.8 | 95.3 (-5.5%) | |

The medians meet the target, barely at staleness 0, and three of the twelve PyTorch runs miss it. On the kernel's links, uploading takes about 2 s longer, gathering 0.5 s and fetching up to 0.9 s.
The emulation leaves out packet headers, which take 4.4% of a link.

## Harder churn

These figures are of earlier code than this release. Sixteen PyTorch peers train [the small GPT](../examples/gpt) (117,376 parameters) on Debian's dict-gcide, with a target of 1,024 rows an epoch. The organiser's peer is killed for good at epoch 10.
From then on there is a fault every 10 s: a peer is restarted, frozen, or replaced by a newcomer.

![The swarm's held-out loss lies on the curve of one process, at staleness 0 and at staleness 1](../docs/training.png)

The line is `torch.optim.AdamW` in one process, with the same first weights and settings. It draws rows of its own, as many an epoch as the swarm counted on average, and computes the same share of them on the previous state.

| one run each | staleness 0 | staleness 1 |
| --- | --- | --- |
| held-out loss at epoch 200: the swarm | 1.677 | 1.876 |
| one process | 1.677 | 1.889 |
| rows an epoch: fewest, mean | 1,024, 1,177 | 1,024, 1,232 |
| rows computed on the previous state | 0% | 45% |
| restarts, freezes, newcomers | 11, 10, 10 | 9, 8, 8 |
| seconds until all 16 peers had epoch 206 | 373 | 307 |

```sh
python -m bench.churn out/churn-0
python -m bench.churn out/churn-1 --staleness 1 --lr 0.0025 --beta1 0.6
python -m bench.churn_plot docs/training.png out/churn-0 out/churn-1
```

The script fails unless all sixteen models end with the same bits, no peer's epoch ever fell, and every epoch reached its target. It needs Linux or macOS, [the examples' packages](../examples) and matplotlib.

The two ran side by side on one busy machine's loopback, so the times say nothing about home links. Each peer has one thread, and pauses for 0.1 to 0.3 s after each batch of 16, so that an epoch needs many peers.
The run at staleness 1 uses plain AdamW, with the learning rate and β₁ that were best with every row stale.


## With Muon

The same sixteen peers train with [Muon](../docs/settings.md#which-optimizer) and the codec `fitted`, and every other fault is aimed at an owner. One process then repeats the run: its rows, which of them were stale, its codes and its lost shards.
The swarm reaches that process's loss, and all peers end with the same bits. So churn adds nothing to what the codes and the staleness cost.

| one run each | staleness 0 | staleness 1 |
| --- | --- | --- |
| held-out loss at epoch 200: the swarm | 1.635 | 1.676 |
| one process | 1.646 | 1.697 |
| owners killed, frozen | 44, 23 | 23, 10 |
| rows computed on the previous state | 0% | 56% |

In so short a run [staleness costs several percent](owners-optimizer.md#on-real-peers), and most when whole epochs are stale.

```sh
python -m bench.churn out/muon-0 --rule muon --lr 0.02 --lookahead 2
python -m bench.churn out/muon-1 --rule muon --lr 0.02 --lookahead 3 --staleness 1
cargo build -p swarmstep-tensor --example codes && python -m bench.replay out/muon-1
```
