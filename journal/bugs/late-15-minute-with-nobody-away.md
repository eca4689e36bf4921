# LATE 15: after a blackout with a sleeper, voters wait a minute though nobody is away

**Open.** It costs time only. The history was right, and lost the one epoch that a blackout may.

## How it showed

In the outside check's `sleeper-and-last-update`, seed 6201 at d118485, one peer slept through a blackout in which the anchored head's update was lost. Once all 16 voters were back
on their own disks, the 15 who had restarted gave no answer for 81 s. They tried for the head and gave it up, a skip was sealed on the state before it after 21 s, and they answered 60 s after that.
The case held at cc74701, with another seed.

## Cause

From reading, and from that timing. In `crates/protocol/src/peer/waiting.rs`, a peer in a running round whose branch lacks the head withholds its vote for a minute, so that holders can come back.
Unlike a round at rest, it waits even if everybody is in the roster. And the minute begins anew whenever its tip has been the head, though nobody had that state.
Since [the fix of WRONG 6](wrong-06-answers-before-catching-up.md) a peer that has restarted answers nothing meanwhile.

## What is left

All of it: no fix has been tried. The wait could end once nobody is away, but not before every holder has offered what it has, or [LOST 13](lost-13-sleeper-in-a-blackout.md) is back.

The expected failure is `all_are_backed_within_a_minute_once_every_voter_is_back_beside_a_sleeper_though_the_heads_update_is_lost`, in `crates/protocol/tests/hostile/blackouts.rs`. Its four peers waited 64 s.
