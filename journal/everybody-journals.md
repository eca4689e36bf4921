# A restart costs no download

Only the five holders kept a journal. Any other peer that was killed came back with nothing, and fetched 1.6 GB. After a power cut
for all (`scenarios/uneven/power-cut.toml`), nineteen peers fetched that from five. Most were voters, so nothing closed until they had it.

## What we built

- **Every peer keeps the holders' journal** (`storage/wear.rs`), with the same files and the same code for reading them. No stored form changed. No seal waits for it.
- **A peer fetches the seals and updates that it missed from others' journals** (`peer/missed_seals.rs`, `storage/archive.rs`). Donors have only six updates in memory, which is two minutes,
  and a reboot with its replay takes longer. Peers renew their bases at the same checkpoints, so a journal keeps 40 updates from before its base.
- **Owners' steps are replayed eight at a time,** and only the last state is hashed.

| weighed, and not built | why not |
| --- | --- |
| Make every peer a holder | Every seal would wait for the slowest disk, and every roster would list everybody's checkpoints |
| Store every checkpoint, and no updates | At one in 100 epochs the state is 50 updates behind on average, and 1 GB would be fetched |
| Renew bases at random times, so that some journal always reaches back | They would be no copies of checkpoints |
| Journal in every run | Under 64 MB a download takes seconds. AdamW's 203 MB updates at 400M would write 0.43 TB a day by themselves |

## Measured

Simulated at 400M with `fitted`, where a step was charged 0.52 s; real ones take about half of that. The power is back 60 to 100 s after a cut at epoch 59, and times count from the first machine's start.

| | seeds | all in step, s | first close, s | broken promises | most state sent by one peer, MB |
| --- | --- | --- | --- | --- | --- |
| 1dba4433 | 21 | 340 | 279 | 24 | 7,150 |
| with journals | 21 | 80 | 118 | 0 | 0 |
| and batches (5434363a) | 101 to 105 | 63 to 65 | 105 to 109 | 0 | 0 |

One peer's return among 16, in seconds until it is in step, one run each, before batches:

| | away, s | before | after |
| --- | --- | --- | --- |
| DSL, killed | 90 | 247 | 26 |
| cable, killed | 120 | 46 | 22 |
| cable, asleep | 500 | 49 | 26 |
| fibre, killed | 60 | 29 | 22 |

With batches and 88 updates to replay, fibre took 38 s, cable 41 and DSL 55. **So fibre loses 10 s by a long journal,** since it downloads in 28 s. We kept that, as it spares the donors 1.5 GB.

The same cut on twelve real processes, at 300 s, on a machine with a load of 200. One run each:

| | first close, s | broken promises | most state sent, MB |
| --- | --- | --- | --- |
| 150 MB, Muon | 90 | 0 | 0 |
| 150 MB, AdamW with `rot4-4`, when only runs with Muon had journals | none in 140 | 10 | 1,391 |
| 80 MB, the same with journals | 78 | 0 | 0 |

The second row was a wrong guess: we had thought that AdamW's updates are always too large. It needed 12 GB of memory, so the fix was played smaller, and at 150 MB in the simulator (`crates/lab/tests/restarts.rs`).

## Wear

lexicon-400m at 48 online, with a checkpoint every 100 epochs, for 216 epochs. The median peer wrote 41.5 MB an epoch, of which its first state was 7.4.
The rest is what a holder writes too: 19 MB of step and 16 of state. That is **0.15 TB a day** at 181 epochs an hour, and would be 0.18 at 220.
The most was 74 MB an epoch, which we did not trace. A start, a quit and a new holder's copy each cost a state or two, which counts for much in so short a run.
A step of over 21 MB would pass the limit at 220. Twelve real peers at 150 MB each wrote 18.7 MB in 200 s by the kernel's count, which is about their ten steps.

## What is left

- Runs with AdamW and updates of over 32 MB have only the holders' journals, and a power cut there still costs downloads.
- A checkpoint is copied only by the peers that renew their bases at it: nearly all at one in 100 epochs, and few or none at one in 10.
- Holders have no limit on wear. It depends on the checkpoint interval.

## A new holder downloaded what it had

A peer that is no holder stores a checkpoint only as its journal's base. If a blackout then made it a holder, it "lacked" that checkpoint, and fetched it. It now reads the base, checks its hash, and stores it as a checkpoint,
by the path that serves a checkpoint to others. Only a base that is damaged or cannot be read is fetched. Renaming the file would save one write, but needs a new kind of disk job.
