# Hole punching: serving and summing from behind a NAT

## The problem

On lexicon-400m-behind-nat a tenth of the peers can be dialled, and they did all the summing and nearly all the serving: 101 epochs an hour at 200 online.
A group of 32 has on average 0.8 dialable fibre lines and 7.2 undialable ones, which were almost idle.

| a group's work in an epoch | MB | on its dialable links, s | in a group with no dialable fibre |
| --- | --- | --- | --- |
| taking in the contributions | 1,470 | 12 | 13 |
| sending its sum | 150 | 4 | 11 or more, and everybody waits for it |
| serving the step | 610 | 16 | 46 |

Compute allows an epoch every 15 s.

## Serving is easy, and summing is not

Only 70% of pairs can be joined. That is plenty for serving, since any few sources will do. But an owner must be reached by every member, and 0.7^28 is one in 20,000.

| design | why not, or why |
| --- | --- |
| Own chunks if the whole group happens to reach you | Works only where nearly every pair can be joined. It is what the chosen design does with one group |
| Relay the parts that cannot go directly | Three tenths of a punched owner's input would cross two more links. Not built |
| Larger groups, each with a dialable fibre line | Leaves the 12 s on the dialable downlinks. Not built |
| **Seat each peer where it reaches every undialable owner** | With three such hubs it fits a third of the groups, so one of twelve fits with a chance of 99.3% |

The seating is a bipartite matching. `types/hubs.rs` adds one hub at a time, to the group with the least uplink, and moves each member that misses it along a shortest ring of exchanges. If there is none, that
nominee is no hub. So peers that can punch nothing end up in the groups that need hubs least, with no rule for it. In `tests/hubs.rs`, with two arrivals a round, every group has 3 or 4 fibre owners at 800 peers, and 2 to 4 at 200. Before, five of 25 had none.

It needs many groups. With three, some peer nearly always misses a hub of each, and one group goes without.

The hub's flag is a spare bit of the roster's group number, so stored seals keep their bytes. Without the flag a leader would learn of its hubs only from the last check-in, after uploads have begun.

## The punch

The introducer tells each end where it sees the other's UDP, which is not always the port of its TCP. Both dial, and the lower key's dial becomes the connection.
libp2p's DCUtR needs a relay and its own QUIC, whose controller cannot be changed, and iroh needs two more ports on an introducer. An earlier trial outside this repository found that neither punched more.

The simulator charges the introductions and a three-round-trip handshake. It does not charge the repeated packets of a punch that fails. A killed peer's punched connections fall silent there, as they really do.

## Simulated

`swarmstep lab sim SCENARIO --online 200`, with `duration_s` at 200 in the middle column and 260 in the last, and the calm moved to the end. No run broke a promise. The first column is from earlier runs, of other lengths and seeds,
and for the stand-in at 800 online. The last column has the overlapped round and the `factored` codec too, so only the middle one shows what punching gains by itself. Serving and summing were not measured apart. Nothing was run at 800 online.

| epochs an hour | before | with punching, the scenario's seed | with later changes, new seeds | target |
| --- | --- | --- | --- | --- |
| lexicon-400m-behind-nat | 101 | 150 | 155, 129 | 160 |
| lexicon-400m-no-fibre | | 150 | 141 | 160 |
| behind-nat | 85 | 181 | 181, 173, 182 | 160 |
| cable-town | 84 | 103 | 92 | 120 |

- **The start is slow, and weighs on such short runs.** No uplink is measured in the first roster, so the second round punches and the third has hubs. On seed 502 of the first row, epochs took 40, 35 and 28 s, and then eight in a row took 19 to 20.4, which is 184 an hour.
  Of those 19.5 s, 4 are the step on only five keepers, who must be dialable.
- **Groups of 64 leave 200 peers three groups.** On seed 501, over 150 s, they had 3 to 5 hubs and gave 114 an hour. Groups of 32 had 6 to 14 and gave 126. So where peers punch, groups grow only as far as leaves twelve.
- **Nominees were at first ordered by age alone.** The first round's speeds are rough, so cable lines became hubs, and were dropped a round later. After the round had been overlapped, that failed the test that punching doubles the pace. Those near the best uplink now come first. The table is from before that.
- **Cable-town is bound by all its uplinks together.** They need 30 s for the 2.24 gradients that a peer sends in an epoch of 34 s.

## Real peers

`swarmstep lab run scenarios/links/forty-behind-nat.toml --kernel-links` has forty peers behind Linux's NATs, of whom four can be dialled. The simulator gives it 369 epochs an hour, with ten hubs.
The real peers punched: in one run their logs had 906 successes and 131 failures, counted at both ends, and every undialable peer had at least twelve successes.

**The first version did not show the simulator's gain.** The machine's load was 150 to 270 on 32 cores. The peers' network threads waited ten times as long as they ran, and the rig's delay lines 27 times.
With punching, runs of two to five epochs gave 74, 92, 104 and 121 an hour, and 147 with no latency. One without it gave 76. In the run of 92, four peers fell two epochs behind and broke promise 4, which was not traced.

In the two runs where we looked, no full roster had a hub, since many pairs were still missing. That led to three changes, which were not measured apart:

- The end that waits gave up after 2 s, while the other dialled for 5. A full introducer's two messages can be further apart than that.
- The third attempt came after 18 s and the fourth after 146. Within the group, the waits now only double once any punch has worked.
- Only the leader introduced. In some rounds almost no introduction worked. Our guess is that its connections had fallen back to TCP. Each attempt now asks another dialable member.

With those, and the nominees in their new order, seed 11 gave **204 an hour with punching and 116 without**, over 170 and 130 s. Thirteen peers owned chunks, so at least nine undialable ones, and no promise broke.
The machine was still overloaded, and the lab said that it set the pace. **A second pair went the other way:** over 100 s, seed 12 closed one epoch with punching and three without, which is 47 an hour against 116.
That was not traced. So the real gain is not established, and needs an idle machine.

Not tried: real routers, IPv6, and predicting the ports of a symmetric NAT.
