# WRONG 9: after a pause, a stale epoch is told as backed

**Fixed.** A read of `backed` asks a quorum of the voters, so no pause makes it true of parameters that lack a saved checkpoint.

## How it showed

The review of b89677d found it.
After pauses under 1.5 s, 45 answers in 13 runs of the outside check's `blinks` were backed and below `saved`; so were those of seeds 11001102 and 10320146.
With the boot clock stopped too, as in a paused virtual machine (emulated), a peer called epoch 15 backed for some 14 s while 125 was saved.
A true suspend is noticed. The state was always on the right branch.

## Cause

A peer knows that it slept only by a gap of over `FROZEN` (`context.rs`) on the boot clock. Until then its last anchor counts as fresh.

## Fix

If the wall clock gains over half a second on the boot clock between two ticks, the node counts that as a waking (`Peer::suspect_pause`). A user who asks before the
next tick is answered by both clocks too (`clock::Moment`). The wall clock can only make a peer claim less. `FROZEN` is as it was: a busy machine's ticks are often a second late.

## Tests

`a_pause_that_only_the_wall_clock_shows_ends_the_backing`, in `crates/node/src/driver/tests.rs`. From outside: `python -m outside.reproduce wrong-09`, of which `blinks` shows what is left.
The test of the limit is `after_a_short_pause_a_backed_epoch_need_not_be_the_newest…`, in `crates/protocol/tests/hostile/known_issues.rs`.

## Cost

A peer whose wall clock is set forward is not backed until the next roster is anchored. If it leads the voters, it gathers their votes again.

## Attacks

A lone founder's wall clock gained 0.6 s, 1.4 s, 45 s and a day, one after another. Each jump ended the backing at the next tick, and it came back 15 s later.
So a clock that is set forward more often than that may keep an idle peer from being backed. No real virtual machine was paused.

## The read-index

This page once called the rest a limit of any system: to ask the voters at each read would make them a hot spot. An independent check of clients' records then got a stale answer after a pause of 1.3 s, and [for 16 s after a cut](wrong-102-backed-behind-a-cut.md).
The argument had overlooked that questions can be batched. A lease was weighed and dropped, since it passes a shorter pause, a stopped clock, and a leader that is cut off with the peer.

Now the question goes up through the leaders, and a quorum answers from memory ([the rules](../../docs/history.md#reading-backed)). The tests are in `crates/protocol/tests/hostile/reads.rs`, with
`no_read_lacks_a_saved_checkpoint_and_each_of_its_rules_is_needed` among the models, and `test_parameters_that_lack_a_saved_checkpoint_are_not_backed` in Python.

A read that may be true costs a voter two round trips, and another peer up to four. It is false after 2 s without a quorum. A loop that polls `backed` without stepping waits for ever once a later checkpoint is saved.

## What is left

`status()` never waits, so its `backed` goes by what the peer has heard. A run that is still at protocol 3000 asks nobody until it is upgraded. Answers are not signed, so a hostile leader can give an old floor.
