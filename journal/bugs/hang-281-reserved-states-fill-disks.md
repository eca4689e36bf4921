# HANG 281: a rollback that is interrupted can fill the holders' disks

**Narrowed.** An interrupted command leaves no state behind. A blackout or a long cut among the holders, in the second in which the delivery begins, still can. It came with the fix of [LOST 100](lost-100-late-rollback.md).

**What a user can do.** Finish a rollback, or make room.

## How it showed

An independent test of the organiser's orders pressed Ctrl-C after the peers had copied a rollback's target. Two of three holders had room for 4.6 states, and saving stopped. With room for 6.6 it took three such rollbacks.

## Cause

The request to copy a state also reserved it, and a reservation ends only when the log has that order or a later one.

## Fix

Copying and reserving are now two requests (`storage/reserve.rs`). `Prepare` makes the copies, which lapse a minute after the last request. No order takes force on their word.
`Enact` is sent only when the delivery begins. Each holder that gets it reserves the state, asks the others, and takes the order itself once enough have reserved it, so the command and the lender may both go.
A delivery that begins after the copies have lapsed finds no keepers, and has no effect.

| option | why not |
| --- | --- |
| Let a reservation lapse, and refuse its order afterwards | A peer that took the order in time and went off would be on another log for good, and voters who never heard of the lapse would follow it |
| A deadline in the signed order | The order is signed before the copying, which may take hours |

## Tests

In `crates/protocol/tests/hostile/rollbacks.rs`: `a_rollback_that_is_given_up_leaves_no_state_on_the_holders_disks`, `an_order_that_is_delivered_after_its_copies_have_lapsed_has_no_effect` and
`the_holders_finish_a_rollback_whose_visitor_and_lenders_hear_no_more_of_its_delivery`.

## Cost

Three new messages, and one more round trip before an order takes force. In a run that is still at version 3001 the holders reserve at once, as before.

## What is left

A holder presses an order for a minute, and keeps it only in memory. If it has reserved the state, and is restarted or cut off before anybody has heard of enough reservations, the state stays until the next order.
It cannot tell that from a run in which another peer has taken the order and gone off. To press for ever would free the room, but could roll the run back weeks later.
`a_blackout_just_after_the_holders_have_reserved_a_state_leaves_that_on_no_disk` is expected to fail.

## Attacks

In an independent test, saving went on after three interrupted rollbacks on disks of under five states, also in a paused run and through a blackout.

It found one more cost. If one of only three peers freezes between its copy and the delivery, the rollback no longer goes through as it did at 07173f4d. The command waits 90 s and says that the order may be in force,
and a second one says that no peer in reach has heard of it. The order took force when the third peer woke, even after `sign --abandon`, which [now refuses](wrong-611-abandoned-order-takes-force.md).
