# A month with nobody watching

We wanted to know whether 160,000 epochs need an order from the organiser, and what grows meanwhile. `scenarios/uneven/month.toml` has about
eight peers online and a tiny model, with 30 nights, 10 blackouts, and a wiped disk each day. We played it once in the simulator, on seed 31,
with 62cb571a and an early form of 7e100560, which changes nothing for so small a state. It took 39 CPU-minutes and 6.6 GB, and left a record of 4 GB.

It closed **201,925 epochs with no order and no broken promise**, and saved all 2,019 checkpoints. The longest epoch took 192 s, where a blackout lasts 120.

| fifth of the run | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| longest wait of a peer with a wiped disk, s | 3.6 | 3.6 | 4.5 | 2.8 | 2.8 |
| median wait after any other start, s | 2.5 | 2.5 | 2.4 | 2.5 | 2.5 |
| most checkpoints on one disk | 5 | 5 | 5 | 5 | 5 |
| changes of voters | 239 | 245 | 240 | 258 | 216 |

Three peers are always on, so this says nothing of a run [whose founder has gone](bugs/late-06-newcomer-checks-every-handover.md). There a newcomer still checks every handover.

The simulator does not measure a peer's memory or its small files. From reading the code, two things grow:

- **Handovers, without a limit,** in `handovers.log` and in memory. With 32 voters that is about 12 MB a month. We left them, since a peer that has been away can believe the present voters only through them.
- **The log of seals,** until it has 512 MB.
