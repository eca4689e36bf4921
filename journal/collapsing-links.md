# Owners that die, freeze or slow down

## Deaths

On death-mid-round a kill costs the time to send one owner's chunks again, and a freeze 3 s of silence more. The largest
gain came from [elsewhere](spreading.md): while deciders took 5 s to fetch the update, a second-round owner could be lost
for all that time, and the longest epoch was up to 12.4 s above the median.

`crates/lab/ablations/wait-for-the-timeout.patch`, last in 5a969e5, takes the remedy out: an owner that is gone keeps its chunks for 30 s.
Simulated, seeds 31 to 33, at 4153ff4 with the patch and 94d118c without:

| | staleness | epochs an hour | longest epoch, s | median, s |
| --- | --- | --- | --- | --- |
| as it is | 1 | 248, 256, 248 | 18.8, 18.6, 20.2 | 14.6, 14.1, 14.5 |
| waiting for the timeout | 1 | 171, 173, 155 | 68.3, 46.2, 67.2 | 14.2, 14.1, 14.8 |
| | 0 | 84, 71, 85 | 74.7, 138.4, 64.6 | 32.8, 24.0, 41.1 |

**Two losses in one close can still pass 8 s.** Of 24 runs at dc3dd08 (seeds 1 to 12, both stalenesses) one was 8.5 s above
its median. Of 20 at 004ab3d (seeds 71 to 80) two were, by 13 s and 27 s. In each that we traced, the proposer and another
owner of the second round froze in the same close. A freeze there costs 3 s of silence and 3 or 4 s to send the sums again,
since a successor was told nothing of the draft that it might already hold. In the worst, the old proposer also woke and
proposed.

### Not losing the draft

We traced the worst of 80 simulated runs (seeds 201 to 240, both stalenesses). Every long epoch lost its time between the
draft and the proposal, in one of two ways.

- The proposer froze while its successor held the whole draft, and the second round was summed again for nothing. Now the
  next two in line get the draft's evidence, and one that holds the chunks proposes it as soon as the groups have reported
  (`crates/lab/tests/succession.rs`).
- A lost owner's chunks were summed again and gave *the same draft*. Nobody took that for news, so the new owner never
  offered its chunks, and after 6 s was itself replaced. We had not guessed this one. Now a draft is announced each time it
  is made, and deciders keep what they have of it in between.

| 80 simulated runs | longest epoch above the median: mean | over 8 s | worst |
| --- | --- | --- | --- |
| 24efb8a | 3.6 s | 6 | 12.4 s |
| a draft of 1e695a4 | 2.5 s | 2 | 9.6 s |

The worst that is left has two kills and two freezes in one close. Each freeze costs 3 s of silence. We did not shorten that:
a second-round owner is nearly always an owner in its group too, so both hosts would have to give it up sooner, and they
would then take full links for dead.

## A slow owner is worse than a dead one

None of the given scenarios slows a link in mid-round, so we wrote two: `collapsing-links` cuts the busiest peer and a decider
to 2 or 3 Mbit/s, and `evening-rush` slows a third of the fibre and a fifth of the cable at once. One such peer cost 25 to
35 s. We logged each change of layout with its reason.

| simulated, staleness 1, epochs an hour | collapsing-links | evening-rush |
| --- | --- | --- |
| dc3dd08, seeds 1 to 3 | 124, 119, 114 | 114, 91, 117 |
| 1. quicker complaints, and relief when a card's speed falls | 159, 125, 102 | 110, 143, 115 |
| 2. and one relief at a time, on the word of sound links only; seeds 1 to 6 | 149, 100, 166, 124, 148, 127 | 108, 139, 74, 91, 118, 130 |
| 3. and a relieved host resigns | 173, 168, 134, 159, 150, 140 | 91, 142, 127, 130, 116, 88 |
| 4. and it drops what it had queued (4fd4098) | 173, 159, 165, 162, 152, 137 | 154, 143, 116, 121, 143, 121 |
| with the later changes to spreading | 174, 166, 155, 164, **77**, 152 | 117, 146, 127, 103, 129, 121 |

Our guess was that detection was too slow, and step 1 did little. The log showed a spiral: each relief made the other owners
busier and drew new complaints, until DSL owned a whole group's chunks. Step 2 only slowed that. Its cause was that the
strongest peers both own the most and host the keys, so a throttled one was often the host, and its *orders* were stuck
behind its own data. Owners who never heard of their new chunks refused parts, and were blamed in turn.

So a peer that its group has relieved now hands its keys on, hangs up on what it had queued, and measures its link afresh.
That turns a slow failure into a crash, which the round handles well, while the peer keeps its seat
(`crates/lab/tests/slow_links.rs`). It does this only on its group's word, because to itself a partition looks the same.

It kept its seat less often than we thought. That test failed when the simulator [changed](simulator-speed.md), and on 15
seeds its three cases had lost a seat in 7 of 45 runs before the change, and in 7 after. In the run that we traced, the peer
had hung up on its group's host too, just before a seal. Now it spares that one connection.

| simulated | hanging up on all (53bb4cb) | sparing the host |
| --- | --- | --- |
| runs of those 45 in which a seat was lost | 10 | 0 |
| collapsing-links, seeds 1 to 12: epochs an hour, mean and least; longest epoch | 157, 126; 91 s | 162, 154; 41 s |
| evening-rush, seeds 1 to 6: the same | 129, 117; 73 s | 134, 117; 76 s |

A proposer with a slow downlink no longer holds up the seal either: it takes the word of a majority of the deciders for the
state that the update leads to. They vote only on their own result, as before.

## Links that only seem to collapse

On 25 small machines, five-donors lost 6 to 20 s in one epoch out of three with no fault at all, and the simulator showed
nothing. We suspected the new multiplexer. The record now says why each owner is `replaced`, and nearly all were `collapsed`:
while the update spreads, a busy machine acknowledges late, and its senders take their own links for choked. Each
replacement threw the draft away and made the rest busier.

The proposer now keeps its own draft's evidence too, and goes back to it if the chunks arrive after all. Summing again is then
only a hedge. Five-donors without its cut, 170 s, one run each, side by side on different machines:

| epochs an hour; longest epoch | staleness 1 | staleness 0 |
| --- | --- | --- |
| before | 167; 42.1 s | 137; 26.6 s |
| going back to the draft | 248; 16.3 s | 135; 27.6 s |

The 167 had a cascade and the 248 had none, which may be partly luck. So at most a third of a sum's owners are now replaced for
this reason (8abb9ef). We did not measure that by itself.

## Busy owners, on 800 real peers

[At full size](where-the-time-goes.md) 60 to 100 sound owners were replaced as `collapsed` in every epoch, and about half of the optimizer's shards were reset. Fibre owners' network threads were full with the parts that they took.
Their acknowledgements waited behind those, so they measured their own uplinks at 2 to 30% of the truth, while cable's stayed as they were. The cap of a third did not hold, since a replaced leader hands on its keys and its successor counts anew.

The simulator shows the same once a peer's thread has 0.3 of a core (`core_share`). These are lexicon-400m with 100 online, on two seeds, or on one with 200 online¹. The rush has evening-rush's events, whose links really fall.

| | busy, 8,192 samples: epochs an hour; shards reset | the rush, 32,768 samples |
| --- | --- | --- |
| as it was | 207, 208; 93, 158 | 99, 119 |
| a choked link promises what it lately delivered¹ | 218 against 191; 129 against 137 | |
| replace only an owner that would take three times the others' time² | 220, 226; 33, 32 | 160, 160 against 161, 140 |
| no such verdict at all ("Replace an owner only when others wait for it") | 228, 223; 0, 0 | 114, 142, 95 against 165, 140, 127² |
| **an owner claims about as much as it takes, up to the speed that it had** | **231, 225; 0, 0** | 120, 103 |
| that, and the test of three times | 231, 225; 0, 0 | 79, 120 |

² On an earlier commit, so each has its own control.

We first deleted the verdict, since at 50 MB it gains little: 164 against 170 on collapsing-links, and 131 against 130 on evening-rush (three seeds each). At 400M it is needed. Nobody complains of an owner
that takes its parts in time and then sends 30 MB of sums at 15 Mbit/s. Rates in the rush differ by a third between seeds, so that column shows only large effects.

## Still weak

The 77 had an epoch of 178 s. Over 28 seeds the slowest epochs were those of a proposer that its group had not relieved, or
whose queue was for receivers that we no longer count as evidence. With both mended (5765413) the 28 gave 129 to 172 epochs an
hour, against 115 to 173 before. **An epoch in which a link collapses still takes 25 to 86 s.** A
key's host that slows while it owns nothing is not relieved. Control messages share one ordered stream with data; a
connection of their own would remove the cause, at twice the connections.
