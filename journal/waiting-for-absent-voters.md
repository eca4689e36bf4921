# Waiting for absent voters

## The problem

Promise 4 gives a swarm a minute after a power cut. A voter that is away may be the only one who knows that the disks in reach are snapshots. The two pull apart, and [cutting the wait to 40 s](one-promise-about-disks.md) lost a saved checkpoint: [LOST 2050](bugs/lost-2050-two-snapshots-of-four.md).

## The options

| option | |
| --- | --- |
| The minute again, for every absent voter | Every blackout with a dead machine misses promise 4, and a sound voter that is 61 s late still loses. Not built |
| Answer at 40 s, and hold only the anchors back | The first answers would lack what is saved. Not built |
| **Five minutes, while two snapshots among the restarted voters could hide a save** | Chosen. Most quorums bear two, and wait 40 s as before |
| Let the waiting peers train, and tell nothing | It would take most of the cost away. Not built |

Each voter decides from its round's roster, so no message has changed, and runs of every version have the wait. Three rules follow from what a roster cannot show:

- A guest cannot see the other guests. So where a bare quorum bears only one old disk, a restarted voter does not vote while its roster lacks a quorum. A guest does that for five minutes at most, since it may never get a seat.
- A sleeper's roster lists the dead. So among such voters, with no fresh anchor, a restarted guest waits up to 20 s for a roster that seats it.
- With `go_on_alone`, a voter that has answered no longer looks restarted. It then takes all the others for restarted too.

Confirmations without a quorum are as before, since the wait begins when a quorum meets. They still bear one snapshot, and save nothing.

## Wrong guesses

- The first version held confirmations back too, and without end, as no quorum had met. A test of first answers showed it. 400 storms had not: the checker excused those waits as a lack of a quorum.
- We expected the storms that fork to be of this kind. None of those below is.

## The storms that forked

At ed69aff3, 14 of the 1,000 storms of `lab fuzz --seeds 91100000..91101000` fork the log.

| storms | cause | |
| --- | --- | --- |
| 9 | A sole voter is back on a snapshot, and the organiser forces a recovery | It signs an anchor's number again. Nothing had been saved after the snapshot |
| 1 | All three voters are on snapshots | Nobody knows better |
| 4 | 19 to 21 of 31 or 32 voters are on snapshots, and are a quorum | The sound voters are cut off for minutes, or start 1, 35 and 40 s after the fork, which is past the 40 s. Two of the four had saved after the snapshots |

To answer the first nine with an order, in place of a warrant, would end those forks. It would keep no checkpoint that a warrant loses, and would give up what a sound voter's successors had saved out of reach. So they stay.

## What it costs

Three restarted voters of four make their first anchor 300 to 320 s after their start, where it was about 42 s.
In `crates/lab/tests/nights.rs`, five friends whose steward reboots each night could train in over 70% of their hours. An hour there was 60 s, and with the wait that fell to 7.6%. That test now has hours of 600 s.
