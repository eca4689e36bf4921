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

## 400M with Muon: we wanted three times, and got 1.2

Small codes made epochs five times shorter, and left a gradient its 1,526 chunks. So each peer now handles about a thousand
messages a second. We timed the first 60 s of lexicon-400m at 200 online (`--set duration_s=21 --set event.0.at_s=20`), under a load of
150 to 200 on 32 cores, in a development build unless it says otherwise:

| | CPU, s |
| --- | --- |
| 1dba4433, one thread, two runs | 52, 54 |
| the same on eight threads | 50 |
| the same, release build | 36 |
| 62cb571a, one run, with the same record bit for bit | 43 |

`perf record -g`, with frame pointers, gave each change's own gain, in CPU seconds of that run:

| change | before | after |
| --- | --- | --- |
| the uplink asks whether a receiver is open only if it would be chosen, and activities are worked out lazily | 7.5 | 4.5 |
| a leader compares layouts by address first, and knows its owners without sorting 1,526 seats | 4.1 | 2.4 |
| the rarest chunk is found by one integer key | 3.0 | 1.6 |
| `drains_donors` stops at the first donor that settles it | 0.6 | under 0.2 |

Hashes and keys are also compared by their first eight bytes now; `memcmp` had taken 1.4 s in all.

What is left is flat, at 200 and at 800: messages 40%, ticks 25%, the simulated network 20%, the allocator 6%, and no function over 4%.
It seems to wait for memory. A peer's second costs 1.6 ms among 20 peers and 4.1 ms among 200, and the top entries are first touches of a letter, a chunk or a table.
The machine gave no cache counters to prove that.

Two guesses were wrong: that threads waste CPU time on a busy machine, and that something grows with the roster at 800.
Three times would need fewer messages, such as several small chunks under one order and one acknowledgement. That changes the protocol, and we have not tried it.
Longer spans would keep each machine in the cache, but would make the simulated network less true.

## A fuzz seed: no gain

A seed costs 2.9 CPU seconds in a release build, over 1,825 seeds of 31daad28. The profile of 45 seeds is as flat as that of 400M: the allocator 9%, `memmove` 3.5%, finding a key in a roster 3.3%, BLAKE3 2.9%, and nothing else over 2.5%.

We guessed that the lookups spent their time hashing 32 bytes, and now hash a key's first eight. Five seeds gave the same records bit for bit, in 28.5, 24.9 and 25.2 CPU seconds against 27.3, 25.3 and 23.6, played in turn on a busy machine.
**So that gained nothing that we could measure.** Link-time and profile-guided optimisation were not tried.
