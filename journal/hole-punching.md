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

**With processor time the gain is steady.** We gave the lab priority over the machine's other work, and played seed 12 again on 31daad28, with no fix: 324 an hour over 150 s.
So we put the 47 down to starved processors, though that run's record is gone. Then, in turn and for 100 s each, on a development build with the draft of the fix below:

| seed | with punching | without |
| --- | --- | --- |
| 21 | 322 | 158 |
| 22 | 323 | 138 |
| 23 | 368 | 140 |

No promise broke. From the third epoch on, one takes 9 to 14 s with punching and 25 to 27 s without. The second takes 26 s either way, since nobody punches until uplinks are measured.
On seed 12, 3 s of each epoch went on the deciders' fetching from four cable lines.

## Who should serve, and when

A group of 32 with no fibre has 120 MB/s of uplink, of which 112 are cable's.

| swarm | what those must carry in an epoch | roofline | epochs on 31daad28, 200 online |
| --- | --- | --- | --- |
| cable-town | 26 uploads, 32 updates and a sum, of 50 MB each | 25 s | 33 to 35 s, and 37 to 43 with 800 online |
| no fibre, `factored` | on each cable line 11.4 s of upload, 5.4 s of steps and 1.3 s of sums | 18 s | 22.7 s |
| a tenth dialable | with hubs the uplinks are lexicon-400m's, so compute binds | 15 s | 20 to 24 s, and twice over 40 |

Without fibre, dialable cable sends 29 to 32 of its 35 Mbit/s, and undialable cable 23 or 24. The difference is the sums and the deciders' copies, which only dialable peers and hubs send, while the others idle.
With a tenth dialable, one long epoch had eight owners evicted, and the other followed a change from six groups to seven.

We guessed that the order was at fault: a peer's own parts go ahead of the update, so whoever lacks it at the cut waits for 12 s. Each variant was a line or two behind a switch, and none was committed.
The cells are the usual epoch in seconds, and in brackets epochs an hour, on seed 1 with 200 online.

| variant | no fibre | cable-town | open-lexicon |
| --- | --- | --- | --- |
| as it is | 22.7 (146) | 34 (110) | 20.2 (181) |
| everybody serves updates ahead of its parts | 22.8 (146) | 32.5 (108) | 20.3 (180) |
| only undialable peers do | 23 (145) | | |
| the sums get a head start though uplinks are full | 19 to 24 (140) | | |

Serving three chunks for each part, with `lean-1of8`, gave 173 an hour against 174 without fibre, and 232 against 227 on lexicon-400m, where the usual epoch was 15.5 s both ways.

**The guess was wrong.** On cable-town undialable cable had the state after 8 s and not 21, and no seal was held, but the dialable uplinks were as full as before. None was kept.
What binds is the second level's owners: each sends its slice to seven deciders and every group, 12 s by our count with 200 online, and then its own upload. More such owners, or hubs among them, should help.
Every peer derives that list from the roster, so it needs a new run rule. It was not tried.

## Uplinks that seemed too fast

The fault case `punched-storm` often sent next to nothing through holes. Its dialable peers took 1.5 MB/s for 5 and 36, and then nobody need punch. Reading the code gave two causes, which were not measured apart.

- **The first burst was believed for good.** The shaper passes 128 kB at once, as cable modems do. An estimate fell only once the link had been full for 2 s, and a contribution of 1 MB never fills it for that long.
  Now the first spell of 512 kB, or of half a contribution if that is less, replaces the estimate, and shorter bursts cannot raise it. A unit test with that shaper reads under 1.5 times the truth.
- **The case sat on the threshold.** With exact speeds its spreading takes 1.2 s under SGD and about 0.9 s under Muon, and punching began at 1 s. That is a large part of so short an epoch, so it now begins at a quarter of a second.

The case has its first workload back. On seeds 10202 and 10407, with storms of 80 s, it held under both optimizers. Under SGD 296 and 420 MB went through holes, and under Muon 15 and 27 MB. It demands 5.
Those runs had a draft of the rule, in which served chunks could replace the estimate too.

Not tried: real routers, IPv6, and predicting the ports of a symmetric NAT.
