# LATE 1500: a newcomer is late where rounds keep the uplinks busy

**Open.** **No test reproduces it.**

## How it showed

With 128 real peers at 400M, 8,192 samples an epoch and a tenth killed, three newcomers took up to 74 s to get in step, and one broke promise 4. At 32,768 samples the slowest took 62 s. One simulated newcomer took 62 s too.
Before rounds were planned, the slowest of fifteen among 800 real peers took 32 s. [The runs](../where-the-time-goes.md).

## Cause

The planner keeps the uplinks busy, and sets nothing aside for states. The sealed step goes ahead of most of them too. "Catch up on every uplink in reach, and keep optimizer states over a night" came after those runs, and simulated newcomers then took up to 52 s.
