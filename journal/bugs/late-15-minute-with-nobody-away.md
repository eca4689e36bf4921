# LATE 15: after a blackout with a sleeper, voters wait a minute though nobody is away

**Fixed.** The minute has gone, and with it the rules below ([one-promise-about-disks](../one-promise-about-disks.md)). `so_they_are_if_the_quorum_needs_the_sleepers_vote` and `so_they_are_if_the_last_two_anchored_updates_are_lost` pass unchanged.

## How it showed

The check from outside found it.
In the outside check's `sleeper-and-last-update`, seed 6201 at d118485, one peer slept through a blackout in which the anchored head's update was lost. Once all 16 voters were back
on their own disks, the 15 who had restarted gave no answer for 81 s. They tried for the head and gave it up, a skip was sealed on the state before it after 21 s, and they answered 60 s after that.
The case held at cc74701, with another seed.

## Cause

From reading, and from that timing. In `crates/protocol/src/peer/startup.rs`, a peer in a running round whose branch lacks the head withheld its vote for a minute, so that holders can come back.
Unlike a round at rest, it waited even if everybody was in the roster. And the minute begins anew whenever its tip has been the head, though nobody had that state.
Since [the fix of WRONG 6](wrong-06-answers-before-catching-up.md) a peer that has restarted answers nothing meanwhile.

## Fix

A peer that has yet to answer after a start notes the members of every tip that it has had. It votes before its minute is over if all of those, and all voters, have been in its rosters
with working disks for 20 s. A peer gets into a roster only once it has read its disk and holds a state on that branch, so it has nothing better to offer.
A roster lists the dead until its round ends, and a skip keeps them. So the 20 s count only up to the start of a round, and that round must follow an update, or have been mustered with the voter in it.

At first only an update counted, so with epochs of 20 s or more all still waited 63 to 64 s. Now the swarm's host begins the round again after 23 s, with those who are present, if its branch lacks the head,
somebody has yet to answer, every voter and holder is there, and the close is over 12 s off (`must_show_all_are_back`, in `crates/protocol/src/commit/decision.rs`). All then wait 34 to 35 s, and with short epochs 23 to 24 s.

## Tests

In `crates/protocol/tests/hostile/blackouts.rs`, `all_are_backed_within_a_minute_once_every_voter_is_back_beside_a_sleeper_though_the_heads_update_is_lost` waited 64 s before.
The two tests `the_only_holder_of_the_head_has_its_minute_beside_a_sleeper_…` guard [LOST 13](lost-13-sleeper-in-a-blackout.md): the holder is away for 50 s, or takes as long to read its state.

`so_they_are_if_an_epoch_takes_twenty_seconds` was the expected failure, and passes unchanged. `so_they_are_however_long_an_epoch_takes` tries batches of 1 to 200 s. Two more guards have long epochs.
In one, a roster lists the holder while it is away. That test loses the head if the voters count 20 s without a new roster.

## Cost

No message or file changes. A peer keeps the keys of those members. One that is in none of those rosters and is no voter is not waited for, as in a round at rest.
A long round on a branch that lacks the head may begin again once or twice. What has been computed is kept, and uploads start anew.

## Attacks

A tester found that the fix lost backed epochs where the voters' states were damaged: [LOST 17](lost-17-forgotten-holder.md). A sole holder that was 45 s late, or cut off, kept its head.
The first reproduction held when it was played again. Nobody else has attacked the rule for long epochs, and no real process has played it.

At c73ec37 a tester played five real peers with a sleeper, batches of 8 to 60 s, a late holder, and vote files that were slow or hung. With nobody away they answered 33 s after the last voter's start.
None stayed stuck, and none lost more than one epoch but by an older bug, LOST 26. The first case held with its own seed.

## What is left

The wait is as long as before if one of those members is away. The minute still begins anew after a try for the head. With nobody away, two cases are left, at any length of epoch:

- The quorum needs a sleeper's vote. A sleeper's rosters are old, so it cannot tell who may hold the head, and takes its whole minute. The expected failure is `so_they_are_if_the_quorum_needs_the_sleepers_vote`.
- The voters' disks are two updates behind the newest anchored head, as in one of 40 scripted plays. That wait is the guard of [LOST 17](lost-17-forgotten-holder.md). The expected failure is `so_they_are_if_the_last_two_anchored_updates_are_lost`.

Neither was tried, since to end those waits early could cost backed epochs.
