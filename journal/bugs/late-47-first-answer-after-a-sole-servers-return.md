# LATE 47: after a sole server's return, a restarted peer can miss the minute

**Open.** It answers some ten seconds late, by itself. Nothing is lost, and no answer is wrong.

## How it showed

The fuzzer found it, with seed 100002400 at 6e6d27b: "waits for seat without cause". The only dialable peer of six, on 12 Mbit/s, slept for 107 s. Three of the others each went on alone, and one had just restarted and so told no epoch.
It told one 68 s after the server woke.

The bug is older. Over 150 seeds the test's scenario breaks promise 4 in 68 at 0c8a5b6, and in 72 at cdce093.

## Cause

Several waits come one after another, and each is sound by itself.

| seconds after the server woke | the restarted peer |
| --- | --- |
| 2 to 13 | follows the best branch, whose updates the server is itself still fetching, and gives that tip up |
| 13 to 25 | does not try it again. It had used its one [immediate retry](late-09-other-late-seeds.md#fix) while the server slept. The server has the state from 15 s on |
| 25 to 42 | catches up over the server's uplink, as three others do |
| 42 to 46 | waits for an anchor, which the voters make only once they have caught up too. The next seal comes first |
| 46 to 68 | must have that seal's update before it answers, as in [LATE 14](late-14-first-answer-waits-for-a-seat.md#what-is-left), and is among the last to be served |

Seed 110001135 at 0e61a4b is the same bug, and fails at 0c8a5b6 too. The only dialable peer of eleven, on 7 Mbit/s, slept for 273 s. Seven of the others each went on alone, and three waited for a first answer.

| seconds after the server woke | what happened |
| --- | --- |
| 7 | the server has the best branch's state |
| 20 to 30 | the others get it over the server's uplink. The peer that is blamed has it at 23 |
| 31 | a round of five seals the next epoch, before any anchor |
| 52 | a quorum has that update, and makes the anchor |
| 56 to 63 | the three get the update, last of all, and answer. The last is 3 s late |

Seed 140001355 at 3841ce3 and at 0e61a4b ends in the same way, though its server stays up. That is the only dialable peer of five, on 9 Mbit/s. Three of the others are wiped, and start together.

| seconds after they started | what happened |
| --- | --- |
| 1 to 46 | they fetch the newest state and the saved checkpoint over the server's uplink, while two more epochs are sealed |
| 46 | the next seal comes just after the last of them has caught up, and half a second before the first anchor |
| 59 to 62 | they get its update, and answer. The last is 2 s late |

## Fix

None was tried. The pause before a tip is tried again bounds what a member gains by claiming a state that it lacks. Answering from before the newest update would bring back [WRONG 6](wrong-06-answers-before-catching-up.md).
The server could serve first those who have yet to answer, but that would hold up the members whom the next seal needs.

## Tests

`restarted_peers_answer_within_a_minute_of_their_only_servers_return`, in `crates/lab/tests/known_issues.rs`, is expected to fail. With 12 Mbit/s its hundred seeds are now just in time, for a reason that was not traced. So it also plays 9 Mbit/s, where five seeds took 75 to 80 s. Seed 140001355 shows the case of wiped peers at 5a969e5.

## What is left

All of it. After 6e012453 the median of the hundred plays on 9 Mbit/s is 59 s, and the worst 89. Five states and five updates alone take 46 s of that uplink. A second dialable peer, a faster uplink or a smaller codec should shorten the waits.
