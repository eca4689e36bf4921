# QUIC, and one sending rate for the whole uplink

With 1% of packets lost on every line, forty peers on TCP closed one epoch in three minutes. An upload also filled the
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

As it is now. Each cell is for one receiver, and then for 30:

TABLE

A queue of 5 ms, and 30 receivers on a line of 10 Mbit/s or less, miss the goals: each connection needs two packets on its way.

## Real peers

`swarmstep lab run scenarios/links/lossy-forty.toml --kernel-links`, with `--loss-percent 0` and `SWARMSTEP_QUIC=0` for
the other rows. Release builds on 32 cores that ran only these, four at once. TCP is Cubic.

FORTY

## Messages that overtake chunks

A link has two lanes each way (`net/lanes.rs`), over TCP too. A chunk carries the count of messages sent before it and
waits for them, so the only new order is a message that passes an earlier chunk.

| message | if it passes a chunk |
| --- | --- |
| `Ack`, `Taken`, `Request` | They are about chunks that go the other way |
| `Decline`, `Busy`, `Spent`, `Have` | A piece is judged by its hash, whatever became of its order |
| a round's messages, `Papers`, `Hail`, `Anchoring` | An owner says what it has, and a feeder waits for its `Ack`. A part that comes after its round is not kept, as when a third peer ends the round |
| `Envelope` | A detour counts on their order, so they all go with the chunks |

SIMULATED

## Wrong guesses, and what failed

- **noq 1.7.0 panics** (`advance out of bounds`) when a batch begins with a short packet of the handshake and the next does
  not fit in its size. It aborted one test on a loaded machine, and 200 handshakes at 30% loss showed it at once. Packets now go one
  by one until 16 kB are acknowledged. By reading, asking for fewer acknowledgements also lets a stranger cause a panic, with a large
  `min_ack_delay`, so we do not ask. That costs processor time.
- **A connection's own window collapsed under random loss,** since any passing delay of 40 ms made a loss look like
  congestion: a fibre peer carried 40 of 300 Mbit/s. The steady floods of the paused-time tests had hidden that.
- **A starved machine looks like a queue.** With 26 peers and ten busy loops on two cores, epochs took 2.6 s against TCP's 1.9.
  Allowing for the thread's late wake-ups did not measurably help (3.2 s against 2.2, with more load).
  At a load of five times the cores, two fault tests on real processes closed too few epochs to pass.
- The first pause was too short to drain a queue, and its lone packets each waited 25 ms for their acknowledgement.

Not tried: real routers, real Wi-Fi, bursts of loss, Windows, macOS, and more than forty real peers.
