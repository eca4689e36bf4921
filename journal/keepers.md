# Owners that keep their shards

## The problem

Where the second level's owners run the optimizer, an owner is no longer replaceable. It holds momentum and what its code left unsent, and a replacement starts from zero.
But the second level was dealt afresh in each round, among peers that the round's key picked. And a round may sum several sets, or be abandoned, none of which may leave a trace.

The roofline, worked out for 400M and 800 online with 64 keepers on fibre: each takes in 60 MB of group sums (1 s), steps for about 0.3 s on four cores, and sends 10 MB of step (0.3 s).

## Where the layout lives

| option | | |
| --- | --- | --- |
| a new field in the seal | changes a stored form | not built |
| owners from a fixed key | the owners stay, but shards still move among them at every change | not built |
| each keeper tells the leader what it holds | the first layouts of a round would be wrong, until all have reported | not built |
| **the last update's vouchers** | they already say who made which chunk. Nothing stored changes | chosen |

The layout is the leader's decision, so nobody has to agree on the function. After a skip a peer uses the newest update that it still has.
The keepers' reports and the norm are messages of their own, so other runs send the same bytes as before.

A state is tied to one seal, and moves on only if the next update names the keeper, the set and the chunks. The keeper is needed too: with a rate of zero, two keepers give the same chunks.
A keeper holds the results of two sets at most. If an older draft is sealed, its shards start from zero.

## What relied on a replacement's getting the same bits

- A draft after an owner's death was mostly the same draft, and kept what had been fetched. Now peers carry the equal chunks over.
- An owner's sums could be offered again. A keeper's are kept only for their round, or a wrong step would outlast every restart.
- A step that overflows showed at the deciders, who skip the epoch. Now it shows at a keeper. It tries again from zero, then others try, and after three the epoch is skipped.
  My first rule skipped after any two keepers had failed, which would have let two faulty machines stop a run.
- The lab's recomputation needs to know which shards started from zero. The record has `reset` lines, and each seal's owners.

## Measured

Simulated, one run each, at 3738cf1e and just after. lexicon-400m with `--online 200`, 170 s. Three fibre peers freeze for good, which takes longer to notice than a kill.

| frozen while | its epoch | shards reset, of 194 |
| --- | --- | --- |
| nobody (four epochs) | 19.7 to 20.0 s | 0 |
| reducing | 21.3 s | 6 |
| proposing, for a group or for the round | 19.5 s | 6 |
| voting | 23.3 s | 8 |

The epoch after the first took 23.5 s. Summing and stepping took 0.9 s of the mean epoch. No shard moved for any other cause, although the first round's candidates were chosen blind.
Nothing was run at 800 online, and the round's leader was not aimed at by itself. The tolerance of 1.5 and the 0.7 core-seconds for each keeper are first guesses that were not varied.
Slow processors are only unit-tested, since all simulated machines have the same.

## A leader that miscalculates

The test of a faulty keeper failed where that peer also led the round: one epoch took 47 s. The leader proposed its own wrong state and voted for it, so every later ballot took it up again.
Any run had that. The leader now begins the round again once most deciders report another state, and the test passes unchanged.

## Few owners

Under `Churn::FewOwners` three peers owned all of a group's chunks, whatever that meant in bytes. The longest epoch in seconds, one figure for each seed:

| | 128 peers, `f32`, the busiest naps 5 times | the same, 2 naps a second for 12 s | 300 peers, a sixth away |
| --- | --- | --- | --- |
| three in a group, as before | 17, 16, **32** | 31, 32, 34 | 36 |
| never few owners | | | **68** |
| few only at the second level | | | 49 |
| as many as carry the contributions in 4 s | | 33 | 36 |
| **as many as carry them in 8 s** (chosen) | 17, 16, 22 | 34, 32, 34 | 36 |
| the same, but only after five dropouts in a round | 17, 16, 23 | **48**, 30, 31 | under 60 |

I had hoped to delete the rule, and could not. A sum needs all its owners at one moment, and a lost owner's parts can come again only from senders who are still there.
So the cost is now bounded by the links, but it still does not follow the work that was lost. The seed that once showed an epoch of 47 s in death-mid-round no longer does, with or without this.

I also guessed that keepers should never be thinned out, since that resets shards. With a sixth of 300 peers away, a Muon run of 100M parameters then closed **no epoch in 120 s**.
With few keepers after five dropouts it closed three, the longest in 52 s, and reset 231 shards. So under such churn Muon has little momentum. Two dropouts are not enough for that, as they are in other runs:
among 64 keepers who stay two hours, two leave within 20 s about five times an hour.

## Storms

The seeds from 1,000,000,000 on have keepers. The first 100 pass. With `--wrong-steps`, 49 of the next 50 do, and **1000000106 fails**. Its state is a single chunk, which no older run's was.
The simulator varies only which chunk a faulty machine spoils, so the sole decider gets the same wrong state twice, and seals it. That is the stated limit of promise 3e. The fault was left as it is.

## What the simulator does not show

A symbolic step's hash depends on the keeper's state, but the symbolic weights depend only on the contributions. That replicas apply the very step that was sealed is shown by the recomputation of real peers.
