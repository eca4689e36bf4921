# HOLE 12: one member puts off every seal by inventing guests

**Narrowed.** No round is begun again in place of its seal, and a round with uploads under way is left for twice as long each time that its epoch has been begun again.
Invented peers can still get seats, but no roles, so epochs go on closing.
In [an open run](../two-tiers.md) a stranger cannot do this.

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

## Attacks

At 69f08a4 a tester let 21 honest newcomers come at once, five behind shut ports. They answered in 6 to 9 s, and epochs closed as at 0c8a5b6. In 35 simulated crowds of 12 to 60 peers, 442 epochs closed against 439.

## Cost

After several such restarts in one epoch, true guests and new holders wait longer for a roster: at most until the seal, or the skip of a round that cannot close.
Where the roster lacked a quorum, that broke promise 4: [LATE 50](late-50-guests-wait-out-the-backoff.md).

## Invented peers in the roster

The fix above left this. One member of eight, with one invitation, names sixteen peers that it says are ready and can be dialled. They become most of the deciders, and the round is given up.
On four seeds 6 to 18 epochs closed in two minutes, against about 110 without the lie.

**Fix** (`allreduce/round_leader/newcomers.rs`). Every role goes to those who can be dialled. So the swarm's host greets three of each roll's peers to whom the roster gives no address, chosen by a secret of its own. If it has heard all three,
with the invitations that their cards name, it believes the roll. Otherwise those of them whom it has not heard are seated with no address. A round is not begun again by choice in the second after a first greeting.

**Test.** `nor_by_having_peers_that_it_has_invented_seated` was the expected failure. Now 96 or 97 epochs close beside the liar.

**Cost.** The host dials up to three more peers for each group that has dialable newcomers. One that turns up within a round trip of the seal, or beside a newcomer that the host cannot reach, may sit an epoch as if it could not be dialled.
Signed cards were not tried: they would cost the host a signature and a pass to check for each line of each roll.

## What is left

**Invented peers still get seats**, since nobody can call on one that is said to have no address. They have no roles, but swell every roster, by up to 32,768 lines for an invitation. What that costs on real links was not measured.
The expected failure is `peers_that_a_member_has_invented_get_no_seats`. A member that is itself the swarm's host, or that answers under keys of its own, can still fill the roles:
those are among [the other ways to stall a run](hole-10-claimed-uplinks-stall-the-run.md#what-is-left). The remedy is `revoke`.

From reading, until something is offered false guests can cost a new roster every 3 s. After a blackout they can have a round that waits for its anchor begun again as often (`verdict::is_outdated`).
That was tried on three seeds, with votes that take 2 s to sync, and cost 6 s at most.
