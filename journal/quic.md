# QUIC, and one sending rate for the whole uplink

With 1% of packets lost on every line, forty peers on TCP closed only one epoch in three minutes. An upload also filled the
home's router, and a message waited behind the chunks before it. [The first trial](tcp-or-quic.md) of QUIC had kept Cubic,
and so gained nothing. A second, outside this repository, found that noq with Cubic behind a loss filter carried 30 of
35 Mbit/s at 1% loss, where Cubic carried 2. But behind a 15 ms queue it left a housemate 3 Mbit/s, and every stock BBR did
as badly or worse.

The roofline is the line less QUIC's headers and what is lost: 97% with no loss, and 95% with 1% on each of two lines.

## TCP still makes the call

| design | why not, or why |
| --- | --- |
| QUIC alone, and TCP after a timeout | A killed process says nothing by UDP, so every kill would cost the 3 s of a sleep. A peer reached by QUIC might not be reachable by those without UDP. A call back needs a second UDP socket, or it passes the NAT as a reply. Not built |
| TCP for messages, QUIC for chunks | Seals and rosters of 100 kB and more would crawl at Cubic's pace under loss, and a punched link has no TCP. Not built |
| **Both at once, and the TCP socket stays** | Addresses, Kademlia, call backs and what "dialable" means are unchanged. A kill is still seen at once, and a path that loses only its UDP can be told from a sleeping peer. It costs an idle socket for each connection |

A punched link would be a QUIC connection with no such socket. Calls are made from the listening UDP port, as punching needs.

## The controller

A peer sends to a few receivers at a time, and they change several times a second, so no connection lives long enough to
learn the uplink. All share one rate (`quic/budget.rs`), which follows the least delay of any packet in a round: the
standing queue. It aims at 6 ms, which is below a short router queue, so another flow is given way to before anything is
dropped. Each connection has a window of its own as well, for the receiver's downlink.

Each step was tried on real QUIC in paused time (`many_lines` in `quic/tests`): a minute with three rests, 35 Mbit/s
up and 50 ms unless it says otherwise, against a housemate that uses Cubic. Shares are of the uplink.

| step | what it changed |
| --- | --- |
| the standing queue alone | 0.97 alone, 0.95 at 2% loss. But at 150 ms and a 15 ms queue the housemate got 0.21, and 0.09 with 30 receivers. Behind 120 ms the peer got 0.05. On 1 Mbit/s the queue stood at 110 ms |
| Cubic's cut for losses that met a queue, unless others met none; a share that is kept; a pause to see whose the queue is (together) | 0.21 became 0.51, 0.05 became 0.15, and 110 ms became 33. Nothing for 30 receivers |
| no saved-up burst for an idle connection; a round waits for far receivers; excuses expire (together) | 0.09 became 0.55. The queue's 99th percentile with 30 receivers fell from 69 to 41 ms |
| an acknowledgement for every tenth packet (**taken out again**) | With other small changes, 30 receivers behind 15 ms got 0.89 in place of 0.78. See below |

Last, the longest step up was cut from 20 ms of queue to 14, since the 99th percentile with 30 receivers and 2% loss had touched 50 ms. It is
now 25 to 34 on five seeds, with the same shares. The other figures here are from just before that. Each cell is for one receiver, and then for 30:

| line | alone: share | alone: queue, ms, median / 99th | with a housemate: ours / theirs |
| --- | --- | --- | --- |
| 120 ms queue | 0.97, 0.97 | 6 / 14, 8 / 30 | 0.18 / 0.79, 0.14 / 0.84 |
| 15 ms queue | 0.97, 0.84 | 6 / 9, 0 / 12 | 0.26 / 0.71, 0.41 / 0.54 |
| 5 ms queue | 0.90, 0.82 | 2 / 4, 0 / 4 | 0.75 / 0.16, 0.79 / 0.06 |
| 50 ms queue | 0.97, 0.97 | 6 / 14, 8 / 30 | 0.21 / 0.77, 0.16 / 0.81 |
| 2% loss | 0.95, 0.94 | 7 / 29, 9 / 48 | 0.90 / 0.05, 0.90 / 0.04 |
| 6% loss | 0.89, 0.89 | 8 / 15, 9 / 53 | 0.87 / 0.03, 0.88 / 0.02 |
| 150 ms | 0.96, 0.96 | 7 / 21, 8 / 41 | 0.22 / 0.75, 0.12 / 0.85 |
| 150 ms, 15 ms queue | 0.94, 0.91 | 6 / 8, 6 / 14 | 0.45 / 0.48, 0.36 / 0.53 |
| 150 ms, 2% loss | 0.90, 0.93 | 7 / 33, 9 / 44 | 0.89 / 0.02, 0.90 / 0.02 |
| 4 ms | 0.98, 0.97 | 7 / 10, 8 / 11 | 0.06 / 0.91, 0.14 / 0.84 |
| 2% loss, 30 ms of jitter | 0.93, 0.94 | 17 / 35, 12 / 34 | 0.89 / 0.04, 0.91 / 0.04 |
| receivers of 10 Mbit/s | 0.28, 0.97 | 0 / 0, 8 / 31 | 0.28 / 0.28, 0.69 / 0.28 |
| 1 Mbit/s | 0.97, 0.92 | 32 / 114, 119 / 129 | 0.23 / 0.74, 0.84 / 0.08 |
| 10 Mbit/s | 0.97, 0.97 | 8 / 21, 14 / 55 | 0.28 / 0.70, 0.35 / 0.62 |
| 10 Mbit/s, 15 ms queue | 0.97, 0.81 | 8 / 10, 1 / 13 | 0.56 / 0.40, 0.65 / 0.28 |
| 150 Mbit/s, 15 ms queue | 0.97, 0.94 | 6 / 9, 7 / 9 | 0.22 / 0.75, 0.23 / 0.74 |
| 150 Mbit/s, 2% loss | 0.93, 0.91 | 7 / 15, 8 / 41 | 0.92 / 0.01, 0.90 / 0.01 |

Under random loss it is the housemate's own Cubic that holds it back.

A queue of 5 ms, and 30 receivers on a line of 10 Mbit/s or less, miss the goals: each connection needs two packets on its way.

## Real peers

`swarmstep lab run scenarios/links/lossy-forty.toml --kernel-links`, with `--loss-percent 0` and `SWARMSTEP_QUIC=0` for
the other rows. Release builds on 32 cores that ran only these, four at once. TCP is Cubic.

| seed 7, one run | epochs an hour | first epoch, s | CPU s a peer and epoch: median / most | peak MB, median | sent, in gradients |
| --- | --- | --- | --- | --- | --- |
| QUIC, no loss | 273 | 22 | 1.45 / 4.27 | 179 | 2.03 |
| QUIC, 1% | 253 (93%) | 26 | 1.71 / 5.08 | 183 | 2.03 |
| TCP, no loss | 252 | 22 | 0.83 / 2.50 | 179 | 1.86 |
| TCP, 1% | no second epoch by 175 s | 121 | | | |

QUIC sends more, partly because ten senders overflow a DSL peer's downlink together. The commit "Cut a window from what it had on
its way" tried a smaller first window and deeper cuts against that. On seeds 8, 9 and 10 it gave **127, 162 and 168 at 1%, which is
only 68 to 70%** of its 182, 238 and 247 with no loss. TCP with no loss gave 166, 231 and 233. But that machine's cores waited
over 1,000 s a run for their host, against 20 s above, so we cannot say whether the change or the stalls did the harm. It sent no
less, and was reverted. **The 93% therefore rests on one run.**

In three homes of the forty, with no loss, a housemate sent pings, and in two more it uploaded by the kernel's Cubic:

| | added delay, ms: median, 90th, 99th, longest | its upload in the worst 3 s, Mbit/s of 35 |
| --- | --- | --- |
| seed 7 | 2 to 3, 11 to 23, 42 to 68, 69 to 100 | 18 behind 120 ms, and 16 behind 15 ms |
| the reverted change, on the stalling machine | 7 to 12, 25 to 42, 65 to 79, 127 to 175 | 21, and 9 |

So 50 ms is not kept at the 99th percentile. That includes the downlink's queue, which nothing keeps short yet.

On the emulated links, whose TCP has no headers, slow start or loss, `street.toml` gave 168 epochs an hour by TCP, 156 by
QUIC, and 151 by QUIC at 1% (one run of three epochs each). QUIC took 1.95 CPU s a peer and epoch there, and TCP 0.73.

**The simulator** sends a lost packet again after a round trip and an eighth, and holds up its stream meanwhile. For the
forty on seeds 8 to 10 its mean epoch was 13.2 to 13.6 s with no loss and 13.5 to 13.9 s at 1%. The real ones above took 13.5 and 14.2 s.

## Messages that overtake chunks

A link has two lanes each way (`net/lanes.rs`), over TCP too. A chunk carries the count of messages sent before it and
waits for them, so the only new order is a message that passes an earlier chunk.

| message | if it passes a chunk |
| --- | --- |
| `Ack`, `Taken`, `Request` | They are about chunks that go the other way |
| `Decline`, `Busy`, `Spent`, `Have` | A piece is judged by its hash, whatever became of its order |
| a round's messages, `Papers`, `Hail`, `Anchoring` | An owner says what it has, and a feeder waits for its `Ack`. A part that comes after its round is not kept, as when a third peer ends the round |
| `Envelope` | A detour counts on their order, so they all go with the chunks |

The simulator plays that with `overtaking = true`, and the fuzzer from seed 7,000,000,000: none of the first 80 failed (before
those seeds also drew Muon). It changes the forty's mean epoch by 0.2 s at most. About 250 of the 336 simulated and network tests were also played with
it forced on. The reproductions of LATE 10 and LATE 47 no longer showed their bugs, and in `slow_moved_skewed_and_poisoned_peers_do_no_harm` one
poisoned peer was never refused. LATE 47 was chance: it shows in about one seed of ten with overtaking or without. The other two were not traced. So it is off by default, and the pinned seeds keep the slower order.

## Wrong guesses, and what failed

- **noq 1.7.0 panics** (`advance out of bounds`) when a batch begins with a short packet of the handshake and the next does
  not fit in its size. It aborted one test on a loaded machine, and 200 handshakes at 30% loss showed it at once. Packets now go one
  by one until 16 kB are acknowledged. By reading, asking for fewer acknowledgements also lets a stranger cause a panic, with a large
  `min_ack_delay`, so we did not ask. [TLS now refuses that](network-costs.md), and we do.
- **A connection's own window collapsed under random loss,** since any passing delay of 40 ms made a loss look like
  congestion: a fibre peer carried 40 of 300 Mbit/s. The steady floods of the paused-time tests had hidden that.
- **A starved machine looks like a queue.** With 26 peers and ten busy loops on two cores, epochs took 2.6 s against TCP's 1.9.
  Allowing for the thread's late wake-ups did not measurably help (3.2 s against 2.2, with more load).
  At a load of five times the cores, two fault tests on real processes closed too few epochs to pass.
- **One port can lead to two machines.** When a housemate calls out from UDP port 4001 first, the router takes QUIC dials of that port for
  replies to it, while TCP follows the forward. The forwarded peer was then never found dialable. It now says so over TCP, at the cost of one dial.
- The first pause was too short to drain a queue, and its lone packets each waited 25 ms for their acknowledgement.

Not tried: real routers, real Wi-Fi, bursts of loss, Windows, macOS, and more than forty real peers.
