# Five donors and 200 stragglers

The targets: everyone caught up within 60 s of the healing, no peer sending more than four copies of the state (200 MB),
and the rate in the 90 s after the healing at least 80% of the rate before the cut. The report's `healings` has the rates.

    swarmstep lab sim scenarios/five-donors.toml --out out/five --set seed=202 --set run.staleness=1

## Results

Simulated, on seeds that were not used for tuning. Five-donors ran until 105 s after the healing, at 23d594b plus the
change to kept updates below; partition-heal ran whole, at 23d594b. No run had a violation.

| scenario | seed | staleness | slowest catch-up | most sent | epochs an hour before, after | after / before |
| --- | --- | --- | --- | --- | --- | --- |
| five-donors | 202 | 0 | 8.7 s | 76 MB | 136, 139 | 1.02 |
| | 203 | 0 | 8.8 s | 84 MB | 137, 142 | 1.04 |
| | 202 | 1 | 12.5 s | 140 MB | 246, 238 | 0.97 |
| | 203 | 1 | 7.1 s | 78 MB | 246, 239 | 0.97 |
| partition-heal | 201 | 0 | 9.4 s | 153 MB | 98, 91 | 0.92 |
| | 201 | 1 | 9.8 s | 154 MB | 177, 160 | 0.90 |

In partition-heal at staleness 0 the cut took a quarter of the samples just as they were arriving, and that epoch lasted 60 s.

**Real processes**, once: seed 301, staleness 1, with the change to kept updates on a commit shortly after 23d594b.
Everyone had caught up after 44.4 s (the median after 15.2 s), the most sent was 163 MB, and there was no violation.
**The rates of that run prove nothing.** Other work kept all 32 cores busy for 59% of it, and the lab said that the
machine had set the pace: 76 epochs an hour before the cut (one epoch), 217 during it, 128 after. The third target is
shown by a later run: at 29a34dc, seed 61, staleness 1, the slowest took 7.1 s, the most sent was 67 MB, and the rate went from
257 to 224, though the lab again said that the machine had set the pace.

A dialable peer used to keep the last two updates while it fetched a third. It now lets the older go while an epoch closes
(91f2c3d). The median peer's memory in the real run was still 363 MB, against 369 MB at 342f440 and staleness 0. The two
are not like for like, so the saving is unmeasured.

## The remedy taken out

`crates/lab/ablations/one-donor-each.patch` (`patch -p1`; last in 5a969e5) makes each straggler fetch everything from one peer that has it
whole, and takes the ration away. The running round still goes first. Simulated, seed 101, at 02e045e, until 105 s after
the healing:

| | staleness | slowest catch-up | most sent | rate after / before | violations |
| --- | --- | --- | --- | --- | --- |
| as it is | 0 | 8.3 s | 79 MB | 1.05 | 0 |
| | 1 | 13.0 s | 133 MB | 0.95 | 0 |
| one donor each | 0 | not in 105 s | 1,095 MB | 0.45 | 200 |
| | 1 | not in 105 s | 1,079 MB | 0.24 | 200 |

The ablated rates are a little too low, since the epoch that was open when those runs ended counts for nothing.

## The healing was not the bottleneck

We expected the five's uplinks to be. But stragglers fed each other already, and at 72e1e15 five-donors met all three
targets in the simulator (six runs: at most 13.8 s, at most 144 MB, at least 0.91). Two other things were wrong.

**At 800 peers a few fibre uplinks paid for everyone.** Orders drift to whoever delivers fastest, which is right for an
update and unfair for a healing. On partition-heal (cut at 45 s for 100 s, staleness 0) one peer sent 424 MB.

A hard cap would leave the stragglers of a last holder unserved, and a donor cannot know that it is the last. The asker
can. So a donor that has given three copies only *says* that it is spent. The asker then tries another peer, and insists
if nobody else has had anything for it for a second, or if it falls behind a 24 s schedule. The same run then gave 153 MB
(61a8ec4), at the same rate (81.7 and 81.4 epochs an hour).

That patience began again with each download, which fuzz seeds 1536 and 2140 showed to be wrong: with a small state and
3 s epochs every donor is spent, and each download was overtaken by the next while it was still asking around. A peer that has
been behind on and off for 20 s now spares nobody (`Arrears`).

**The cut cost far more than the healing.** The five had to find each other among 200 silent addresses. The traces showed
four faults:

1. They searched 24 addresses a second, and only 128 of the 205, but went on alone after 6 s. So they often mustered as
   two or three rounds. Now a search that few answer widens fourfold, and covers the roster first.
2. One of the five could become the swarm key's host, and begin the round again with the one peer that had found it,
   while the rest met in the lobby. Now a host that has under an eighth of the roster leaves it to the lobby.
3. Those who came late were guests for the whole epoch, with three fifths of its samples already computed. A round was
   begun again only if nothing had been offered, and the survivors had all offered before the cut.
4. Each muster threw away what had been computed ahead at staleness 1. And a peer asked to top up cut a contribution after
   every batch, up to four of 64 samples, each a whole upload.

The length of the epoch that the cut fell in, in seconds, with the cut at six moments of an epoch. These runs had a tenth
of the padding on links a tenth as fast, to save time. Undisturbed epochs take 30 s and 16 s.

| cut at | 32 s | 35 s | 38 s | 41 s | 44 s | 47 s |
| --- | --- | --- | --- | --- | --- | --- |
| staleness 0, 72e1e15 | 33 | 37 | 59 | 49 | 56 | 45 |
| with 3 and the kept batches, 61a8ec4 | 42 | 34 | 35 | 51 | 42 | 44 |
| with all, 02e045e | 29 | 33 | 35 | 39 | 40 | 41 |
| staleness 1, 72e1e15 | 25 | 36 | 32 | 35 | 36 | 41 |
| 61a8ec4 | 53 | 31 | 34 | 32 | 43 | 34 |
| 02e045e | 44 | 30 | 33 | 30 | 38 | 34 |

At staleness 1 the gain is mostly in the epoch after, which fell from 12 s or more to 8 s or less. The first column there
is no like comparison: at 72e1e15 the cut came just after a seal, and later just before one, so a whole epoch's averaging
was lost.

## What is left

- A round is given up only after 13 s of silence, which is now most of what a cut costs. It could be shorter only by
  taking a few dead hosts for a lost swarm, or by having every peer call on the deciders whenever a host dies.
- A seal during the download makes every straggler fetch an update as well, which doubles the time and the bytes.
- Stragglers that nobody can dial cannot feed each other. With only five dialable peers, their uplinks are the limit.
- With AdamW (a 150 MB state; two simulated runs at 02e045e) the slowest took 21.4 s, and the most sent was 232 MB.
