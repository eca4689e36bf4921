# A small swarm gets through its nights

## The problem

A peer that started needed a quorum before it told an epoch or trained. Small groups seldom have one. With the first peer always on, four volunteers
went to bed, and the next morning three peers beside it could not train. `crates/lab/tests/nights.rs` plays such stories.

| story, in the simulator | before | with confirmations, the steward and bedtime handovers |
| --- | --- | --- |
| Two early risers and a newcomer beside the first peer | no epoch in 100 s | train after 3.5 to 6.5 s, and save |
| Five friends, at most three at once, who quit | 60% of their hours | 98% |
| The same, killed | 61% | 98% |
| The same, and the first peer reboots each night | 48% | 75%, or 98% with `recover` on a timer |
| Twelve go off and six to nine return, 15 mornings | 7 stuck | 1 stuck; 6 train and wait for a quorum to save. With `recover` on a timer all 15 save |

An hour is a minute in these stories, so a start costs sixty times its real share. The [steward](steward.md) brings the first four rows, and confirmations the last.

On real peers the early risers handed in no batch in 100 s, with confirmations alone as before. With the steward their first came after 4 to 7 s, and they saved.
Three of five restarted voters without a steward trained after 68 s, unbacked: the usual minute for the absent, and then their confirmations.

## Confirmations

To read the log takes only voters who meet every quorum. Each signs that a round has the floors of its newest anchor and of its lock. The round's
id is a hash of its roster, which has each member's random id for this life. So the signature is fresh for every member, and no nonce is needed.

| option | verdict |
| --- | --- |
| The leader gathers them, as it does votes | It needs a rule for when the leader has given up on a quorum, and a second message |
| **Each goes up and down the round's keys, and every peer counts for itself** | One message and no role. At most 19 voters sign, every 3 s, and only in a round that lacks a quorum and has a peer that waits |

`finality/models/reading.rs` checks the real rule. It fails if a voter leaves out its lock or a newer anchor, if the next voters of a locked handover or the steward are
not counted, if a voter that has lost its vote file signs, or if restarted voters are trusted.

### How many old disks

A blocking set has nobody to spare. Of three voters one is blocking, so a peer on a snapshot would confirm itself, and answer from the past.

| option | restarted voters needed of 4, 12 and 32 | old disks borne |
| --- | --- | --- |
| A quorum, as before | 3, 8, 20 | 1, 3, 7 |
| A blocking set | 2, 5, 13 | 0 |
| **A blocking set without any one restarted voter** | 3, 6, 14 | 1 |

A voter that has had a quorum since it started is not on an old disk, so running voters need nobody to spare. The slack has a price: the one stuck
morning had two of four voters. And it is less than before. Seven of twelve that go back to snapshots together look just like seven that
return in the morning, and tell an old epoch as unbacked. Nothing saved is lost by that, since they can sign no anchor.

The organiser's warrant makes a quorum that the absent cannot know of. Six voters who missed it can confirm a state that lacks what the others
have saved since. The only cure is to read with a quorum, which is what we had.

## Bedtime

Voters who resigned handed over only if the rest were a quorum of four. So eleven who left together left the steward as one of twelve.
Now the list follows them down if the steward stays: to those who stay, or to the steward and one leaver. It never goes down to one, whose old disk would be a quorum.

Without a steward the list stays as it is. We first meant to follow every swarm down. But then the last two to leave must be the first back,
where any three of the last four will do now.

## What we got wrong

We took the steward and confirmations for independent. A set without the steward does not meet the steward's warrants, so while it is
listed and absent only a quorum can confirm. That is one reason why it acts only among seven voters or fewer.

The fuzzer found two more, in 400 storms with every kind of disk fault. Voters whose roster listed a quorum did not confirm, though half of that quorum had
lost its vote files, and seven swarms waited for good. And a full disk made a swarm wait a minute for an unanchored epoch.

## What is left

A steward that has restarted waits for one ordinary quorum, or for `recover`. That is the 25% which the friends lose to a nightly reboot.
