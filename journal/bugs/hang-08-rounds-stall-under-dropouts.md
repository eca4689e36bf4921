# HANG 8: while many peers keep dropping out, a round lasts for minutes

**Narrowed.** Every round now ends, and with a tenth of 800 peers away no epoch takes two medians. With a third of a small swarm away, an epoch can still take up to two minutes.

**What a user can do.** Keep failing links out.

## How it showed

The review of b89677d found it.
In the simulator, nine of 800 peers a second slept for 6 s or were cut off for 20. Epochs of 16 s became 112 to 312 s, and the last ended only after the faults.
The checker passes such a run: look at the longest epoch.

## Cause

All second-round owners, some fifty, had to be whole at one instant, and the groups offered barely more than the target. Each owner that was lost took the count back to 0. The round then decayed:

- Bars lasted for the round, until most groups had one owner left.
- A group named a new set for each arrival. Honest senders passed `MAX_SUMS_PER_SENDER` and were refused, and their receivers were barred as stuck.
- The 25 s of `SwarmHost::turnout` began again whenever the count fell, so the round was never given up.

## Fix

**A deadline** (`swarm_host/deadline.rs`) runs from when the target is first offered. Nothing restarts it, and the next host inherits it. It is twice the uploads that were then forecast,
twice the time allowed for a close, and the longest wait for stragglers: a little over two minutes on good links. Each round that misses it gives the epoch's next one as long again, so no link is too slow for it.

**An owner** drops a sender's oldest unnamed sum in place of refusing its newest.

**Churn** (`swarm_host/dropouts.rs`) is high from when two who could own in the second round have vanished within 20 s, until none has for 30 s. The same peer twice in a row counts once. It outlasts hosts and rounds. While it is:

- the forecast aims at 125% of the target, and at 25 points more, up to 200%, for each 8 s since the target was offered;
- from then on every group sums all that it has, and gives a set 1.5 s and the time to send it before it names the next;
- bars for anything but forgery lapse after 10 s, nobody is barred for a collapsed link, and an owner that is back may own and host again;
- only max(3, groups / 6) peers own in the second round, and three in a group. This needs uplinks with which so few, without the strongest of all, can send the update to every group and decider in 8 s.

Such rules were also tried alone or in pairs, and left the longest epoch at 187 to 300 s. Single runs differ threefold, so compare several seeds.

| longest epoch in seconds, by seed | before | after |
| --- | --- | --- |
| 800 peers, a tenth away (`outside/bugs/hang_08_tenth_away.toml`) | 312, 238 | 34, 31 |
| 300 peers, an eighth away | 135, 114, 119 | 36, 36 |
| 80 peers on 20 Mbit/s, a tenth away | 174, 106 | 69, 75 |

On 32 real processes, a seventh of them away, the median epoch took 13 s and the longest 20.

## Tests

`epochs_close_on_time_in_a_swarm_of_many_groups_whose_owners_keep_dropping_out`, in `crates/lab/tests/round_endings.rs`, `crates/protocol/tests/hostile/deadlines.rs`, and the unit tests of `deadline.rs`, `dropouts.rs` and `owner.rs`.

## Cost

Briefs, notices and orders have new fields. While churn is high an epoch computes a quarter more than it needs, and most of that is not counted: 800 peers take 26 s for one, against 16 s when calm.
Two chance departures cost that too, for 30 s. A round that loses most of its offered samples, and needs minutes to compute them again, is begun again once.
Epochs an hour, before and after, on one seed each: open-lexicon 177.8 and 175.7, cable-town 69.6 and 78.9, village 182.9 and 182.5, death-mid-round 262.0 and 261.6.

## Attacks

Three things broke, and are mended:

- The deadline grew only eightfold. Uploads of 25 minutes that were forecast at seconds were given up for ever, where with no deadline they closed. It now grows without limit.
- One strong peer of 40, asleep for 6 s in every 18, kept churn high by itself: 20 epochs for 26, and the longest took 89 s for 33. Two keys can still do that.
- One strong uplink, true or claimed, was enough to leave the work to three owners. The longest epochs of three seeds, 58, 42 and 86 s, are now 45, 42 and 58.

These held. With a third of 80 peers away, no round of four seeds lasted over 33 s before it was sealed or given up. A round whose uploads never end is given up after 126 s, and without the deadline never.
Batches of 320 s, 400M on 2 Mbit/s, and an epoch of 25 minutes after the only fast trainer had died never met the deadline. Absurd times in briefs stopped nothing.
Each unit test fails when its rule is taken out. Eviction was only read and unit-tested: an owner stops reporting what it has evicted, and sums only whole columns.
[LATE 13](late-13-swamped-downlinks.md) was found on the way.

## What outlasts a leader or a cut

A line a second from the round's leader showed that churn was hardly ever high in the expected failure. Each leader counted its own setbacks, and leaders lasted no longer than owners did.

- **A peer that comes back takes its seat again.** It was refused because it might have forgotten a promise. Only a decider makes any, and it now keeps those of the last round that it shared with others (`Desk::promises`).
- **A leader calls back those in its line who lead only themselves** (`Follower::claim`). They went past it while their own link was down.
- **Every delegate counts the setbacks,** for the whole epoch, and a lost leader is one.

Six seeds of the expected failure, made 150 s long. One epoch of each closes before the faults tell.

| | epochs in all | the longest, by seed |
| --- | --- | --- |
| before | 8 | 72, 128, 115, 137, 137, 135 s |
| seats and calls | 13 | 75, 80, 119, 76, 132, 107 |
| and the count. **Kept** | 18 | 59, 89, 113, 50, 76, 66 |
| and few owners at the first high churn, and a set named again as soon as it would double | 15 | 65, 82, 115, 76, 72, 71 |
| and one owner for each sum, the leader itself | 16 | 61, 61, 103, 62, 89, 84 |
| or three, and no restart by a leader whom under half follow | 15 | 56, 73, 64, 111, 77, 72 |

`a_peer_that_has_gone_on_alone_takes_its_seat_again_and_its_samples_count` and `the_next_leader_goes_on_counting_and_counts_nothing_twice` are new.

## What is left

With a third of 80 peers away, and each dropping out twice a minute, a majority of the deciders or a group's three owners seldom last through a close. Rounds are given up and mustered again,
each begins its uploads again, and an epoch takes up to two minutes. One or two owners to a group were no better. Nothing is lost, and the pace comes back when the dropouts end.
Nor does the fix help where each owner drops out about as often as an upload takes. Twelve peers on 5 Mbit/s, with uploads of 32 s and an owner asleep every 6 s, closed 9 epochs in four plays of 900 s before it and 6 after. Their deadline is over ten minutes.

Before those three changes the cuts did the harm. With the test's sleeps alone, seed 4 closed an epoch every 19 to 27 s. With its cuts alone it closed none in 98 s, and the round was begun again six times.

Two changes were tried then, on five seeds of 150 s, and gained nothing by themselves:

| | epochs closed in all |
| --- | --- |
| as it is | 10 |
| a leader calls back those in its line who lead only themselves after a cut | 6 |
| that, and few owners after two setbacks | 9 |

The samples are there after 23 s. A close then needs about 10 s in which none of some ten owners and leaders goes, each of whom lasts 33 s on average. Two owners for each chunk, and parts that outlast a change of roster, were not tried. The epoch of 65 s that the step's true cost once gave in `epochs_close_on_time_though_keepers_keep_dropping_out` no longer shows on its seed.
That cost is charged again, and the longest epoch took 35 s.

The expected failure is `a_round_ends_within_a_minute_though_peers_keep_dropping_out`, in `crates/lab/tests/known_issues.rs`.
