# The simulator and the fuzzer

`swarmstep lab sim` drives the real protocol in virtual time. `swarmstep lab fuzz` draws its swarms and faults from
seeds. Both share the director, the checker and the report with real runs.

## What we chose

- **Bytes move in segments, not as fluid.** A fluid model shares a link exactly, but has no queue, and the queue is what
  delays a heartbeat behind an upload. Each direction of a link is a 110 ms queue at which connections take turns, 10 ms
  at a time, as in the emulation (link-emulation.md). Handshakes, greetings and resets are bytes in the same streams, so
  they wait and stall with no rule of their own.
- **The network copies the real node, not the contract's prose.** The first version guessed five round trips for a
  handshake, 20 peers for a lookup, and that a peer does not notice its own move. The node has three, 8, and notices.
- **Kademlia has real routing tables, but a lookup is walked in one go** and then charged its time and bytes. Asking
  an oracle for the closest peers would have let islands find each other that never could.
- **A chunk is a symbol:** its index, a fingerprint of its contributions as a multiset, another of the order of summing,
  its samples and its divisor. Deciders step before there is a seal, so a step cannot be compared with one. It is
  checked to be the mean of one set, and the state remembers the set. When a state is adopted or stored, all that it
  remembers is compared with its seal's history. That covers replayed epochs too.
- **A breach or a panic ends the run at once**, since all that follows would be noise.
- **A fuzzed run ends when the swarm has recovered:** 70 s after the last fault is undone, once every peer has applied
  three more epochs. Only a swarm that is stuck runs for its whole duration.

## What the fuzzer does not ask

- It leaves a swarm that can find itself. Either a peer of the invitation is online in the end, or no disk was wiped
  and no address changed.
- Every dialable uplink can give everybody a state in 15 s. Throttles and lying donors last 30 s at most.
- A peer with a full disk is not held to promise 4 until 10 s after it has room.

## What is not modelled

TCP's slow start and losses, limits on connections, CPU contention, the time that a process takes to
start, and a torn mark or seal log (`tear` cuts only stored states here).
`skew` does nothing, because the protocol reads no wall clock.

## Measured

On a shared 32-core machine, in release, with the protocol of the commit named.

| command | commit | result |
| --- | --- | --- |
| `lab sim scenarios/open-lexicon.toml` | 00d67c8 | 681 s simulated in 403 s, on one core |
| `lab fuzz --seeds 0..1000 --jobs 7` | fb9ded4 | 75 s; 2 seeds failed |
| `lab sim scenarios/open-lexicon.toml` | 35a08df | 653 s simulated in 360 s; at staleness 1, in 598 s |

| epochs an hour | commit | simulated | real processes |
| --- | --- | --- | --- |
| demo | fb9ded4 | 884 | 872 |
| village | fb9ded4 | 95.7 | 91.4, 95.4, and 86.6 when the machine was the limit |
| death-mid-round | b141745 | 141.8 | 140.9 |
| death-mid-round | 9eee316 | 144.4 | 134.8 |
| five-donors | 3e47400 real, 598a484 simulated | 136.5 | **93.2** |
| five-donors | 342f440 | | 122.1 |

The gap on five-donors was a bug that the simulator had not shown. A stalled chunk that arrived just after a new busy
spell began was timed against that spell, and peers on 100 Mbit/s came to believe in 2 Gbit/s. With that fixed, an
undisturbed epoch takes 28.5 s on real processes and 27.1 s in the simulator.

500 seeds took 48 s on 7 threads, and 349 s on 6 once the command had been given the peers' single allocator pool
(transport.md). So `lab fuzz` does without that setting.
