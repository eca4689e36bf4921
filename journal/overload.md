# Overload must slow a swarm, and not feed itself

A volunteer's processor is shared with a trainer and a game. To show that on one machine, the scenarios in `scenarios/overload` are played on four cores:

    taskset -c 28-31 swarmstep lab run scenarios/overload/scale.toml

Unless it says otherwise, a real run is on four cores of a 32-core EPYC whose other cores were full of other work.

## The problem

300 peers that started together (`scale.toml`) closed no epoch in 337 s, and made 1,218 rosters. P-384 took a third of the profile. A log of every dial showed the loop:
2,400 dials a second, of which four in five timed out after both ends had paid for them, most of them twice, by QUIC and then by Noise.
Peers that heard nobody went on alone, and a peer that is alone greets its whole address book every 30 s, which kept the others from hearing anybody.

**The limit.** With a processor that costs nothing the simulator closes the first epoch after 24 s, of which 14 are computing. It needs one roster.
The round needs about 5,000 connections, and finding it about 1,500 more. The 2,400 dials a second filled four cores, so each cost 1.7 ms, and all that are needed take 3 s. The limit is then about 27 s.

## One measure

A peer's *stretch* is the mean lateness of its own ticks over 25 ms, from 1 to 8 (`runtime/lateness.rs`). `Context::since`, by which a hundred rules already left out a freeze, is divided by it.
So no rule had to be changed. The gaps between searches are multiplied by it, and the node does the same with its handshakes. [The protocol](../docs/protocol.md#overload) lists what is shed.

| option | why not |
| --- | --- |
| Slow the protocol's whole clock | Heartbeats would slow too, and an anchor's age must be true |
| Take the lost time off, exactly | Ticks that are 100 ms late lose under a third of the time, which is no backoff. And each wait would need a history |
| A window of handshakes under way | Frozen peers answer TCP, and would hold its places. A ration for each second needs no such count |

## What each step did

`scale.toml`. Each row has those above it, and is one run of a development build with debug logs unless it says otherwise. The outcome had two modes, so **single rows prove little**.

| change | first epoch | rosters | connections, and dials that timed out |
| --- | --- | --- | --- |
| db21311a, optimised | none in 337 s | 1,218 | |
| X25519 first, which did nothing | none in 65 s | 429 | 29,000 and 115,000 |
| the stretch | 46 s | 1 | 21,000 and 1,000, all by TCP after a wasted QUIC handshake |
| a late answer by QUIC is no failure of UDP; no Kademlia bootstrap for undialable or busy peers | none in 70 s | 3 | 26,000 and 1,700 |
| TCP alone while overloaded; guests do not patrol | 54 s | 1 | 13,000 and 2,000 |
| X25519 alone | none in 62 s | 3 | 26,000 and 3,200 |
| the ration of tries, 20 s for an answered dial, no patrol made up for, no blame on UDP | none in 55 s; 51 s | 3; 1 | 15,000; 11,000 |
| a crowd's leader waits for the one that it is told of; QUIC refused beyond 64 callers. Optimised, three seeds | 55, 52, 49 s | 1 each | |
| one lookup in place of Kademlia's bootstraps, and the cheaper QUIC of [transport](transport.md). Optimised, the same seeds | **49, 53, 49 s** | 1 each | 10,500 and 950, in a fourth run |

The runs that failed had a roster of 2 to 17 made too soon, by a peer that had not yet got through to the lobby's real leader. Nearly 300 guests then fell on its one group.

The simulator's `core_share` gives each network thread a share of a core. With 100 peers at a hundredth each, a stretch that is held at 1 gives 103 rosters, a first epoch after 64 s and a broken promise.
With the stretch it gives one roster and 52 s. That is `crates/lab/tests/overload.rs`. With 300 at a fiftieth: no epoch in 243 s, against one after 104 s and 390 rosters. Both were measured before the last four rows.

## The healing and the stampede

Both by TCP (`SWARMSTEP_QUIC=0`), one run for each row. The last change in the table above is in the rows marked *final*.

| `donors.toml` | epochs an hour before the cut, and in the 90 s after it healed | median catch-up | epoch in which it healed |
| --- | --- | --- | --- |
| the simulator, with a free processor | 349, 316 | 5 s | 12 s |
| the stretch alone, development build | 327, and not measured for 90 s | 31 s | 46 s |
| and the ration of tries, development build | 303, 237: 78% | 16 s | 25 s |
| optimised | 315, 266: **85%** | 20 s | |
| *final*, another seed | 311, 230: **74%** | 17 s | |

So **the target of 80% is not reliably met.** Each lone peer has about 42 dials under way when the cut heals, and all are answered at once. The ration drops 6,000 of them, but 12,000 connections are still made in 20 s.
The five donors then get a fiftieth of a core each while 200 guests check in with them and fetch the state. One of the five was still replaced as collapsed in some runs.

Three more runs shared their cores with a test suite, which left the peers about one core. db21311a by TCP took 85 s for its first epoch, and closed none in the 95 s after the healing.
The final code by QUIC took 69 and 71 s for its first epoch. In the one run that went on so long, it closed one epoch 6 s after the healing and none in the next 80 s, though 189 had caught up by then. QUIC has no run on four free cores.

`stampede500.toml` closed no epoch for 110 s at c82c81d5, on cores that were not recorded. Without the last change it made two rosters on four cores, and closed an epoch every 13 to 26 s while it grew from 60 to 500, with no violation.

## Wrong guesses

- **Putting X25519 first was not enough.** The server picks the strongest group that is offered, so it asked again for P-384. That added a round trip, and made QUIC lose its race with TCP. Only X25519 is offered now.
- **Three slow answers turned QUIC off for good.** A peer then gave it 20 ms, and never looked at a later answer.
- **Guests do have to search.** Without that, a returning server in a swarm of five waited up to 34 s and not 9. Only guests that are behind, or in a lively crowd, rest now.
- **Most peers are not late.** The scheduler wakes light sleepers promptly, and only the few that everybody calls fall seconds behind. So callers need rules that do not rest on their own stretch: the ration, and the longer handshake.
- **An optimised build is hardly faster here.** The profile is flat, and a quarter of it is the kernel's.

## Memory

`soak.toml` grew by 1 kB an epoch. Two heap profiles, after about 1,200 and 3,300 epochs, differed by 1.42 MB. Seals had grown by 1.35, and the index of the log of seals by 0.13.
It was no leak. A holder keeps up to 1,024 older checkpoints, and had each one's seal in memory with its plan and its packed forms, about 10 kB with six peers.

Such a seal is now kept as its bytes, and unfolded if anything asks for more than its name (`types/seal/foldable.rs`). An entry of the index has 16 bytes and not 64.
To leave the seals on the disk would save the rest. But after a rollback the rules that decide what may be deleted need them at once, and the protocol cannot wait for a read there.

| resident memory of two peers, kB an epoch | |
| --- | --- |
| db21311a, epochs 2,000 to 3,500 | 1.04, 1.00 |
| folded, the same epochs | 0.50, 0.45 |
| folded, with a checkpoint in every second epoch and not every tenth: epochs 1,000 to 2,000 | 2.5, 2.7 |
| the same, epochs 2,300 to 3,400, when the holders should have had their 1,024 | 0.72, 0.67 |

So **memory is not flat:** it grows half as fast. The last row should be near zero, and was not traced. No run went beyond 3,829 epochs.

## What stands in the way

The first epoch takes 49 to 53 s, which is 1.8 to 2 times the limit. The second takes 18 to 24 s, where compute allows 14. Later ones were not measured with the final code.

| until | real, s | simulated, s | why |
| --- | --- | --- | --- |
| the roster | 16 to 18 | 5.5 | The invitation's four peers and the lobby's leader each shake 300 hands on a fair share of the cores. 6,700 connections are made by then, where 1,500 would do |
| all uploads | 41 to 44 | about 22 | |
| the seal | 49 to 54 | 24 | The update's first spreading makes some 1,500 more connections. Up to 17 owners were replaced as collapsed, before a peer that is behind stopped timing its uplink |

Even while they only compute, 300 peers keep two of the four cores busy, mostly in waking. Nothing here was tried at 400M, and the lower priority of the arithmetic was not measured.
