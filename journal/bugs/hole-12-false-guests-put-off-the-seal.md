# HOLE 12: one member puts off every seal by inventing guests

**Narrowed.** No round is begun again in place of its seal, and a round with uploads under way is left for twice as long each time that its epoch has been begun again.
Invented peers can still get seats, and then few epochs close.

## How it showed

An attack on 785d68d found it. One member of eight sent a roll with each check-in, which named one guest 2,000 times. On thin uplinks 3 epochs closed, where 13 did without it.

A review of the other rules that begin a round again found a second way, which is older. Where uploads take 25 s, the same rolls had the round begun again every 3 s, and no epoch closed at all.

## Cause

The swarm's host knows who is present only from rolls. Any member can send one, and nobody signs its lines, so to count each key once would not help.

- `verdict::keeps_crowd_waiting` gave up a finished draft whenever the rolls showed a crowd. Its bound was that the roster must grow by half, and false lines do not make it grow.
- `verdict::should_regroup` begins a round again for a crowd while the close is over 12 s off. What has been computed is kept, so the close should come nearer. But uploads start afresh.

## Fix

The first rule is removed. Guests now [answer without a seat](late-14-first-answer-waits-for-a-seat.md), so nothing needs it.

Every rule that begins a running round again by choice is now behind `verdict::may_restart`. Once anything has been offered, the round must be 3 s old, and twice that for each earlier round of the epoch that was left while it worked and had uploads.
Each peer counts those for itself, and no roll can lower the count. So false guests can cost an epoch about twice the time of its uploads, and then a round lasts until its seal.

## Tests

`crates/protocol/tests/hostile/crowds.rs` has both attacks, and each failed before its fix.

## Cost

After several such restarts in one epoch, true guests and new holders wait longer for a roster: at most until the seal, or the skip of a round that cannot close.

## What is left

**False rolls can put invented peers into the next roster.** One member of eight, with one invitation, names sixteen that it says are ready and can be dialled. On four seeds 6 to 18 epochs closed in two minutes, and about 100 in the two
after it had stopped. No state was wrong. No fix was tried. The expected failure is `nor_by_having_peers_that_it_has_invented_seated`. As with [the other ways to stall a run](hole-10-claimed-uplinks-stall-the-run.md#what-is-left), the remedy is `revoke`.

From reading, until something is offered they can cost a new roster every 3 s. After a blackout they can have a round that waits for its anchor begun again as often (`verdict::is_outdated`).
That was tried on three seeds, with votes that take 2 s to sync, and cost 6 s at most.
