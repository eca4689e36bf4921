# A 400M model with the optimizer at every replica

This was the capacity plan before [owners ran the optimizer](owners-optimizer.md). A run with AdamW still works this way.

What it takes to train 400M parameters with AdamW at staleness 1, with 32,768 samples an epoch and 800 volunteers online on the links of
[open-lexicon](../scenarios/open-lexicon.toml). `init` gives such a run [the codec](../docs/settings.md#which-codec) `rot2-4`: a contribution is 103 MB, an update 203 MB, and the state 4.8 GB.

**No swarm of this size has trained this model,** and every figure but the first is from earlier code than this release. Each is one run, and is marked:

- *measured*: on real processes.
- *simulated*: the real protocol in virtual time, with the codecs' measured costs.
- *worked out*: by arithmetic.

## Epochs an hour

**The simulator gives 91 epochs an hour, and the mean volunteer moves about 585 MB an epoch,** up and down together. Compute alone would allow 240.
That is one run of the command below, with `--set seed=13 --set duration_s=1200 --set event.0.at_s=600`. The traffic is twice what the report says each class sent.

**Plan for 75,** or an epoch every 48 s. The pace follows the number of peers on fibre that can be dialled, and older runs of open-lexicon itself, with churn almost to the end, were slower.
They gave 80 to 85 with 800 online, and 68 to 87 with 64. The simulated tables on this page are from those older runs:

```sh
swarmstep lab sim scenarios/open-lexicon.toml --out DIR --set run.codec=rot2-4 \
    --set run.padding_mb=1600 --set run.padding_optimizer=adamw
```

That plays ten minutes. `--online 200` scales the swarm and its target down. For an hour of churn, add `--set duration_s=3600 --set event.0.at_s=3300`.

| codec | simulated, 800 online | simulated, 200 online | `init`'s estimate | extra loss over `f32`, measured on small models |
| --- | --- | --- | --- | --- |
| `f32` | | stopped after five epochs | 8 | |
| `int8` | 50 | 49, and losing peers | 32 | 0.0% to 0.1% |
| **`rot2-4`** | 80, 82, 82, 85 | 80 | 85 | 0.3% to 1.3% |
| `rot1-4` | 88, 92 | 91 | 85 | 0.5% to 3.4% |
| `rot2-3` | 93, 96 | 95 | 100 | 0.9% to 2.5% |
| `rot2-2` | 101, 104 | 103 | 102 | 1.3% to 3.0% |
| `rot1-2` | 135 | 136 | 151 | 1.9% to 2.3%; not run at the real batch size |

The first epoch took 120 to 300 s, and 621 s with `rot1-2`, because its roles are dealt before any link has been measured.

[`init`'s estimate](../crates/organiser/src/estimate.rs) is the longer of two times: cable's upload plus the steps to the seal (37 s here), and the spreading of the update by the peers that
can be dialled (42 s). It leaves out newcomers and the time to compute. It was fitted to the runs of `rot2-4`, `rot1-4`, `rot2-2` and `rot1-2` with 200 online, so only the other figures test it.

### One group on real machines

[full-group](../scenarios/full-group.toml) is 32 peers of the same mix with the same 4.8 GB state, two of which lose their disks. It was played on [32 virtual machines](../docs/lab-hosts.md) of 4 cores and 16 GB, with `--lead-s 80`.

| | epochs an hour | epoch, s: median, longest | newcomer on fibre, s | on cable, s | peak GB: median, largest |
| --- | --- | --- | --- | --- | --- |
| measured | 87 | 38, 71 | 87 | 176 | 6.7, 7.2 |
| simulated | 90 | 36, 66 | 82 | 172 | |

The busiest machine used 21% of its processors. With encryption and the stand-in trainer, an epoch took 9.4 core-seconds on the median peer and 23 on the busiest.
The stand-in holds its gradient only briefly, so a real trainer's peer [takes more memory](#memory-and-processor).

## Traffic

Simulated, with 800 online for 25 minutes. A month is thirty days around the clock.

| link, Mbit/s up and down | can be dialled | online | share of its samples that count | sends, GB an hour | sends, TB a month |
| --- | --- | --- | --- | --- | --- |
| fibre, 300 and 500 | yes | 80 | 61% | 118 | 85 |
| | no | 120 | 53% | 45 | 33 |
| cable, 35 and 300 | yes | 176 | 58% | 15 | 11 |
| | no | 184 | 17% | 9.1 | 6.5 |
| cable, ten times slower at computing | no | 80 | 16% | 7.1 | 5.1 |
| DSL, 10 and 60 | yes | 64 | none | 2.4 | 1.7 |
| | no | 96 | none | 1.1 | 0.8 |

- **Downloads come on top.** Everyone fetches every update, which is 12 TB a month (worked out). Peers that can be dialled also take in others' contributions.
  In this run the mean volunteer moved 36 TB a month, up and down together.
- **Ask volunteers about their data caps first.** They can [set their own](../docs/volunteer.md#traffic-and-caps-on-it), but the swarm needs almost all of the dialable peers' uplinks, so caps on those slow everyone.
- **DSL's samples never count.** Its upload would take 82 s, which is two epochs.
- Two thirds of the compute on offer goes unused, so a larger `target_samples` should cost little time. We have not run that.

## Memory and processor

**Ask for 16 GB of memory at least,** and 4.8 GB of disk for each state that a peer stores. `init` gives its own figures for any run.
These were measured with `python -m bench.full_size`, which runs four PyTorch peers on one machine:

| peer | memory beside the trainer's | core-seconds an epoch, for summing |
| --- | --- | --- |
| one that cannot be dialled | 7.1 to 7.2 GB: the state, a 1.6 GB gradient, and what is in transit | |
| one that sums a quarter of the chunks | 7.4 to 7.6 GB | about 1 |
| one that sums them all | 7.7 GB | 3.4 |

- The trainer took another 3.9 GB, on very short rows.
- Encoding, decoding and stepping took about 4.5 core-seconds an epoch, and 6.9 to 9.8 on deciders, which step twice.
- A peer keeps 0.3 GB of its group's contributions in memory and the rest on disk, so it should stay under 8 GB in a full group too (worked out).
- A restart takes no extra memory, since stored updates are replayed in place. With a 1.2 GB state, a helper peaked at 1.68 GB whether it replayed 8 updates or 15.

## A newcomer

**Catching up takes a minute and a half on fibre, two and a half on cable, and about 19 minutes on DSL.** A newcomer downloads the state, and at each seal also the part of the update that applies to what it has so far.

| seconds to catch up: median, slowest | epochs an hour | fibre, 500 Mbit/s | cable, 300 | DSL, 60 |
| --- | --- | --- | --- | --- |
| the state alone, worked out | | 77 | 128 | 640 |
| with its updates, worked out | 82 | 80 | 137 | 990 |
| 800 online for 25 minutes, simulated | 82 | 91, 128 | 148, 172 | 1,099, 1,125 |
| 200 online for an hour, two runs | 82 to 88 | 92 to 95, 122 | 150 to 151, 184 | 1,119 to 1,120, 1,234 |
| 64 online for an hour, two runs | 86 to 87 | 91 to 96, 112 | 150 to 155, 167 | 1,141 to 1,186, 1,230 |
| the same, short of dialable peers on fibre | 68 | 110, 196 | 159, 250 | 1,054, 1,274 |

DSL's figures are of the few peers that finished before they left or the run ended. Two things can add to these times:

- With `clip_norm` a newcomer needs each whole update. In a simulated swarm of eight, that doubled the time on DSL and added 4% on cable.
- In a run that is months old, it must also check every change of voters, which takes [up to a minute for each half year](../docs/limits.md).

Two limits can break [promise 4](../docs/promises.md#catching-up-in-time), as the lab's checker reads it:

- **DSL takes longer than the 700 s that the checker allows,** which leave out the updates.
- **There can be too few dialable peers on fibre.** The scenario has one for every six peers that cannot be dialled. In the table's last run that drifted to one for eleven, and one newcomer was late.
  Longer stays or `rot2-3` would leave more room.
