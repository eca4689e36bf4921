# Simulating 10,000 peers

800 peers ran at 1.6 times real time on one core, and we wanted 200 s of 10,000 peers in ten minutes.

We guessed at work that each peer does for each seat. But peers already shared one checked copy of each seal, and the
profile at 800 was flat: 10% in the one agenda of all segments, and nothing else over 6%. Huge pages alone took a run
from 49 s to 37 s, so it was waiting for memory. No list of small cures would be enough.

## Machines run side by side

Each machine has its own agenda and its own ends of its streams. All run through a **span** of time that is no longer than
the quickest path between two of them, and 20 ms at most (`sim/spans.rs`). What touches anything shared, such as a dial, a
lookup or a seal's audit, stops that machine and is done on one thread in a fixed order. So a seed gives the same record on
any number of threads (`crates/lab/tests/crowd.rs`). While an event waits for its victim, spans shrink to the director's lag.

This changed every seed's record once, because the model had to change a little:

- A sender learns how far its receiver has got at the end of a span, where it used to know at once. Its window is a span longer.
- A dial or a lookup sees other machines up to a span early or late, and a trace is in order only within each machine.

open-lexicon gave 176.8, 178.9 and 174.8 epochs an hour before (seeds 1 to 3), and 177.4 after (seed 1). A fault test failed
on its new timings, and showed [a real weakness](collapsing-links.md).

Then we removed scans that found nothing (neighbours that are owed no news, the address book's oldest page) and gave glibc
huge pages and a deeper cache, which did as well as mimalloc. 200 peers went from 14.3 s to 10.4 s on one core, with the same
record bit for bit (53bb4cb).

## Measured

open-lexicon with its counts and target scaled. The machine had 32 cores and a load of 28 to 168, so six threads got about two
and a half cores. **We have not run it on idle cores.**

| online | commit | threads | simulated, s | wall, s | CPU, s | memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 800 | 24efb8a | 1 | 206 | 125 to 138 | | 0.27 |
| 800 | d61ef10 | 6 | 205 | 59 | 128 | |
| 10,000 | d61ef10 | 6 | 181 | 849 | 2,132 | 6.6 |

So the ten minutes were missed as measured. In the first 153 s of that run, 4.6% of the CPU time was on the one thread.

We also guessed that running one machine's events together would save CPU time, through the cache. It saved none: passing
segments between machines and waking threads cost as much. Where the cores are busy with other work, each span waits for its
slowest thread, and several runs with one core each (`taskset`) waste less.

With 1,600 MB of padding, 200 peers played over 1,000 s in 150 s, and no function of ours had over 5% of the profile.
