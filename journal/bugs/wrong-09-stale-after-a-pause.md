# WRONG 9: after a pause, a stale epoch is told as backed

**A limit.** A pause that only the wall clock shows is noticed. One under 1.5 s, or that no clock shows, is not, so a backed epoch need not be the newest.

## How it showed

The review of b89677d found it.
After pauses under 1.5 s, 45 answers in 13 runs of the outside check's `blinks` were backed and below `saved`; so were those of seeds 11001102 and 10320146.
With the boot clock stopped too, as in a paused virtual machine (emulated), a peer called epoch 15 backed for some 14 s while 125 was saved.
A true suspend is noticed. The state was always on the right branch.

## Cause

A peer knows that it slept only by a gap of over `FROZEN` (`context.rs`) on the boot clock. Until then its last anchor counts as fresh.

## Fix

If the wall clock gains over half a second on the boot clock between two ticks, the node counts that as a waking (`Peer::suspect_pause`). A user who asks before the
next tick is answered by both clocks too (`clock::Moment`). The wall clock can only make a peer claim less. That path had a threshold of its own, 2 s, and now shares `FROZEN`. `FROZEN` is as it was: a busy machine's ticks are often a second late.

## Tests

`a_pause_that_only_the_wall_clock_shows_ends_the_backing`, in `crates/node/src/driver/tests.rs`. From outside: `python -m outside.reproduce wrong-09`.
The test of the limit is `after_a_short_pause_a_backed_epoch_need_not_be_the_newest…`, in `crates/protocol/tests/hostile/known_issues.rs`.

## Cost

A peer whose wall clock is set forward is not backed until the next roster is anchored. If it leads the voters, it gathers their votes again.

## Attacks

A lone founder's wall clock gained 0.6 s, 1.4 s, 45 s and a day, one after another. Each jump ended the backing at the next tick, and it came back 15 s later.
So a clock that is set forward more often than that may keep an idle peer from being backed. No real virtual machine was paused.

## What is left

[No answer from memory can do better](no-complete-fix.md#limit-6-a-pause-that-no-clock-shows). A backed epoch has all that was saved over 24 s ago, or before its peer last started or woke from a pause of over 1.5 s.
It may lack a later save. Promise 7, the limits and the outside check `backed_answers_after_a_long_pause_stay_fresh` all say that.
`backed_answers_after_a_pause_are_fresh` allows no limit, and still fails, even after a pause of 20 ms. Its reviewer refused to have it replaced, since the answers are as they were. If a virtual machine's
wall clock stood still too, it may be any number behind, until that clock is set or for up to 24 s.

So this is a choice, and not an impossibility. Two narrower rules were thought through, and neither was built. A lower limit than 1.5 s would end the backing at each late tick of a busy machine, and a message that is held up on its way gives the same
stale answer with no pause at all. To tie each answer to a quorum's word that was given after the call, every peer would have to ask the voters itself, or wait for a roster that was made since,
which can take an epoch. With 800 peers that read `backed` at each step, the first is the hot spot that the design avoids, and the second stops the loop.

Restart the peer after resuming such a machine, or use `swarmstep export` to get the newest saved checkpoint.
