# Muon on every member

## The problem

Only dialable peers kept shards. In a club of twelve that is four machines, and Muon took 8 to 11 s of an epoch that compute allows in 18 to 23. At 1.3 billion parameters it took 11 to 22 s.
A keeper also began only once every keeper had the whole sum. And a swarm that stopped for the night lost every shard's state.

All figures are simulated, one run for each seed, unless they say otherwise.

## Who may keep

| option | why, or why not |
| --- | --- |
| hubs only | Not built. With seven in ten pairs punched, one of eight undialable members reaches all the others 8% of the time |
| relays for the pairs that cannot punch | Not built. It moves the fewest bytes, but puts detours on every epoch's path |
| **any member of a lone group, fed by the group's owners** | Chosen. It is connected to all of them already, and no message changes. The sum of its shards has to travel |
| the same in several groups | Not built. A keeper cannot reach other groups' hubs. Swarms of up to 95 are mostly one group |

| % of what compute allows, seeds 11 and 12 | club | fast-cards | servers-by-night | billion |
| --- | --- | --- | --- | --- |
| at 1eb1998f | 55, 77 | 69, 76 | 53, 46 | 87, 69 |
| fed keepers, who step each shard as its sum comes | 75, 84 | 78, 79 | 62, 46 | 90, 80 |
| and the deal counts the summing | 77, 88 | 79, 81 | 78, 53 | not run |

The two changes of the second row were not measured apart. Four real peers, one of them dialable, closed an epoch at 100M with undialable keepers, and the checker passed it.

**The wrong guess** was that feeding costs only uplink. So the first deal gave the one fibre peer most of the sum, and its processor then set the pace: a club's sum costs nearly a third of Muon, and a sum of thirty parts two thirds.

A step that begins early is taken on parts that no receipt has named yet. The keeper hashes them, and steps again if the true ones differ.

**Speeds.** A keeper's timing counted only if it was over twice the median. It now counts either way beyond a factor of 1.4. That is only unit-tested, since all simulated machines are alike.

**The cost** is more resets, since every departure now takes shards along: in the club 135 and 154 of a run, against 42 and 0, and in servers-by-night up to 229, against 38. Why shards move so often there was not traced.
[Resets cost no loss that showed](owners-optimizer.md#on-real-peers), in trials with other swarms.

## States over a night

| option | why, or why not |
| --- | --- |
| hand them over | Not built. A twelfth of the state is 270 MB, or a minute on cable, and it changes every epoch. When all leave, nobody is there to take it |
| **keep them on the disk** | Chosen. They are tied to the weights and the count of updates, so a skip keeps them and any update voids them |

Thirty simulated peers that quit together reset no shard, and nor did four real ones. **A keeper that leaves while the others go on still costs its shards' states.** So a club that leaves one by one keeps what its last members have built up.

## What stands in the way

Seed 21, with the planner, the wavefront and the trellis code too. The last five are swarms that nobody had seen while working.

| % of what compute allows | at 1eb1998f | after | from the naming of the set to the sum's arrival, s |
| --- | --- | --- | --- |
| club | 64 | 85 | 6.0 |
| fast-cards | 71 | 83 | 3.2 |
| friends | 83 | **75** | 3.2 |
| servers-by-night | 69 | **50** | 9.9 |
| early-riser | 73 | 77 | 12.0 |
| fibre-goes-to-bed | 67 | 65 | 9.2 |
| nine at 700M, with no dialable fibre | 64 | 78 | 12.7 |
| one server and 18 homes | 71 | 91 | 5.2 |
| sixty at 1.3B | 46 | 71 | 34.1 |
| 25 who join 14 at 700M | 55 | 57 | 9.9 |
| ninety at 150M | 91 | **88** | 2.5 |

The links' ceiling is within 3% of what compute allows in all of them, so the aim is 85%, and most miss it. The group's sum is now the long part. Only dialable members make it, and they must also send it to those whom they feed.

**Servers-by-night got worse.** Its epochs by night take 24 s, and took 16.5. The planner measures a tail of 9.3 s there, and leaves 4.7 s for uploads. Fed keepers by themselves had gained in that swarm. Which later change lost that was not found.

**When the fibre goes to bed** the longest epoch is 87, 90 and 111 s on seeds 21 to 23, against an aim of 70. Nothing was changed for it. In the one that was traced, five departures fell in one epoch, the last leaders froze 50 s into it,
the view change took 15 s, and those who were left then needed 40 s to compute and upload the target, and 15 s to close.
