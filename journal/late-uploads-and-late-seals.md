# Late uploads, late seals, and what newcomers claim

## The problem

At 8,192 samples the worst of five seeds closed 406 epochs an hour, `friends` and `early-riser` broke promise 4, and one epoch took two minutes when the fibre went to bed.
We listed, for each epoch and class, when its peers had the seal and the state, when they cut, and when their uploads ended. For newcomers we counted chunks by donor. Every figure here is simulated.

| what the lists showed | cause | change |
| --- | --- | --- |
| A third of the members had each seal 0.5 to 1.4 s late, and theirs were the last uploads | A relay passed on only what was news to it. But a group's relays are its strong members, and the round's leader tells those too. So in every other group some lists were dropped, and their members waited to be hailed | A relay also passes the seal on once for its own group's leader |
| The median upload ended after 5.7 s and the last after 7 to 9, with a fifth more samples than the target | A set named every upload that would end within the head start | It leaves out those that add less than the wait costs, by the planner's measure |
| A newcomer on DSL took half its chunks from cable, whose uploads then ended 1 to 2 s late | It could never make the minute, so it claimed the most. And a turn in every 216 chunks gave it a third of a cable's bytes besides | It claims what the state needs of *all* its donors' uplinks, at most fourfold, and donors add claims up. No turns. A weak donor that is uploading serves only those who have too few others |
| The friend with fibre got nothing for 8 s, and then less than those on cable | Higher claims went first, and claims grew with time. It also spared the dialable donors | Scarce donors are asked for the most at once, none is spared, and a far faster uplink goes first |
| Donors sent the same chunk to several friends | Each fetched in an order of its own, which only AdamW's bands need | The rarest goes first |
| After the fibre had frozen, DSL led the round and summed half of it, for 35 s | Chunks on their way to the frozen made every cable link seem choked, just as the new roster was made | A receiver that has been silent for 9 s is no evidence |
| When servers joined or left, an epoch ran by the plan for the swarm before | Only the leader planned again, once, and only for a far shorter epoch | It plans again whenever compute has changed by 30%, and tells everybody |

## What each change gained

One run each, so differences under 15 an hour are noise. Seed 1 of lexicon-400m has seven newcomers in its 120 s, with 200 online.

| lexicon-400m at 8,192 | epochs an hour | worth | uploads counted |
| --- | --- | --- | --- |
| before | 413 | 0.216 | 90% |
| only the relays | 420 | 0.219 | 92% |
| only the late uploads, with a wait that always counted in full | 420 | 0.208 | 88% |
| that, and claims by need | 421 | 0.211 | 89% |
| all of it | 444 | 0.227 | 95% |

Each of the three causes made some uploads late, and the last upload sets the pace. So they gain little alone.

| seed 1 | before | after | with |
| --- | --- | --- | --- |
| `friends`: the slowest newcomer; violations | 91 s; 2 | 85 s; 0 | claims by need |
| | | 74 s; 0 | and the rarest first |
| `fibre-goes-to-bed`: the longest epoch; worth | 130 s; 0.35 | 131 s; 0.36 | planning again, and the late uploads |
| | | 69 s; 0.42 | and silent receivers, with the rest |
| `servers-by-night`: the servers' first epoch; share of compute | 35 s; 71% | 21 s; 74% | planning again, with the late uploads and the claims |

A friend's wait counts from its own start, and the promise from the last one's. A member that quits now also ends an upload that may be in a named set. That was not measured apart, and changes nothing in a lone group, whose members are all keepers.

## The result

On new seeds but for the deaths, with 200 online for 120 s in lexicon-400m, or 105 s at 32,768. The build had these changes, but not that day's mends of stalls, nor its later work on real peers.

| | before, on other seeds | aim | reached |
| --- | --- | --- | --- |
| 8,192 samples, seeds 9201 to 9205 | 406 to 458 | 450 at worst | **406**, 422, 435, 448, 462 |
| its worth | 0.20 to 0.22 | no less | 0.20 to 0.23 |
| its uploads counted | | 90% in every class | **88** to 97% in all, and **86** to 99% for fibre and cable. **None** of DSL's few, and **half or less** of the slow machines' |
| its classes' shares | | half or more | 1.0 to 1.5 for fibre and cable, and **under 0.1** for the slow machines. DSL carries no format in 8 s |
| 32,768 samples, seed 9206 | 213, 215 | 220 on 110 MB | **219**, and 222 on seed 32. The bytes were not pursued |
| club, fast-cards, forum, early-riser, seed 9201 | 86 to 88% | 85% of compute | 90, 87, 90 and 89% |
| servers-by-night, friends, fibre-goes-to-bed | 74, 87 and 63% | 85% | **77, 75 and 74%** |
| the longest epoch when a tenth die, seed 51 | 41 s | 35 s | 27 s, and **40 s** in an earlier trial whose deaths fell late in an epoch |
| and when the fibre goes to bed | 115 s | 70 s | **78 s**, and 69 on seed 1 |

`lunch-break` and `open-evening` were written after the changes. The pairs below share a seed, and **two of them are worse.**

| share of compute; violations of promise 4 | before | after |
| --- | --- | --- |
| friends, seed 1 | 87%; 2 | 90%; 0 |
| friends, seed 9201 | 83%; 2 | **75%**; 0 |
| lunch-break, seeds 1 and 9201 | 80 and 79% | 87 and 82% |
| open-evening, seed 1 | 68%; 4 | 71%; 1 |
| open-evening, seed 9201 | 71%; 2 | **67%; 4** |

## What lost

None of these was kept as a commit. Each is a line or two.

| tried | result |
| --- | --- |
| Any donor gives only the least share once the sums have begun | In `short-rounds` 411 an hour for 393, but a newcomer needed 61 s for 54 |
| The next epoch's forecast aims 3% over the target, not 9% | 434 for 444 |
| That, with a quick upload's lead at 1.1 head starts and less free waiting | 440, and a worth of 0.219 |
| The leader ages the groups' curves by up to half a second | Epochs were 5.2% over their target for 6.2%. Five small swarms moved by -2.5 to +2% |
| That, and the planner lets trainers go on while they encode, as a node's do | +1.2 and +2.7% in two small swarms, and 220 for 222 at 32,768 |

## Wrong guesses

- That the late uploads came from peers that cut late. Most had cut at once, when they heard of the seal.
- That any late upload is worth dropping. Where compute sets the pace, trainers fill the next epoch during the wait, so it counts only as far as compute is to spare.

## What stands in the way

- **Newcomers still cost 1 to 2 s an epoch** at 8,192, which is the slowest seed's miss. Samples are to spare then, and the sums are late. We guess that dialable fibre sends them behind the state, and did not trace it.
- **Sleepers.** A named member that freezes costs 2 to 3 s, and seed 9203 had six sleep.
- **A fast uplink that goes first starves those who cannot reach it.** In `open-evening` on seed 1, two newcomers with no hole to the fibre got next to nothing for 20 s. That may be why seed 9201 is worse.
- **One connection can stay slow.** In `friends` on seed 9201, after the crowd, DSL sent its parts to the fibre at a fraction of its speed, and six epochs took 24 s or more where 10 would do. That was not traced.
- **The early riser is at its links' limit.** Only fewer bytes would help, and the state is sent as it is.
- **A trainer begins no batch while its state is stepped in place,** though the state before would do. That is 0.7 s an epoch at 400M and 2.4 s at 1.3 billion, or up to 6% for fast cards (worked out).
- **Second uploads can still reach a third epoch.** `one_epochs_second_uploads_do_not_cause_the_next_ones` failed so with these changes on an earlier base, by one peer's twelve samples. It passes with them on the present one, where its death falls at another moment.

## A saved checkpoint's copy on full links

With these changes and [the late owners'](late-owners.md), `it_is_copied_over_links_that_stall_again_and_again` failed on its second seed: the saved checkpoint ended on two disks. A holder with a seat puts its round before that copy,
and on a link that the round fills, one asked for it for five minutes and never had it. We took that for a seed's luck, but more seeds showed a real loss. With no quorum, a copy that has waited a minute now goes first.

| 96 seeds of that test's swarm | 6e012453 | 36bbee0e | with that |
| --- | --- | --- | --- |
| the third copy is made at, s: median, latest | 398, 577 | 455, never | 428, 700 |
| plays in which a peer is late by promise 4 | 13 | 16 | 16 |

That wins back half. Which change cost the time was not traced. The test itself demands only the copies.
