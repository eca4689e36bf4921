# WRONG 21: `saved` falls to `None` after a recovery that lost nothing

**Fixed.** A checkpoint stays saved across an order whose floor descends from it.

## How it showed

A tester of the fix of [LOST 15](lost-15-backed-epochs-on-slow-disks.md) found it, with the rule `saved_never_falls` of the check from outside. Of six real peers one was cut off and two
were killed, and `recover` went on from a state that descended from the saved checkpoint of epoch 10. When the cut healed, the peer told epoch 34 with `saved` 10, and then the same
parameters with `None`.

## Cause

At an order, a peer forgot its saved checkpoint unless that was the order's very floor. A peer that had missed the last anchors knew only an earlier one.

## Fix

An order names the floors that lead to its own, and the branches that they were on. The log and the vote file both go by that (`AnchorBody::keeps`), so the answer is the same before and
after the order reaches the disk, and after a restart. A checkpoint that the order does not lead through is dropped as before ([WRONG 20](wrong-20-export-calls-given-up-saved.md)).

## Tests

In `crates/protocol/tests/hostile/forks.rs`, `a_checkpoint_is_still_told_as_saved_after_an_order_that_goes_on_from_a_later_one` failed before.
`a_checkpoint_is_no_longer_told_as_saved_after_an_order_that_goes_back_to_an_earlier_one` is the control.

## Cost

Until it hears of a newer one, such a peer names a checkpoint that the holders may have replaced by a later one, as any peer does that has missed an anchor.

An order remembers 48 branches. A checkpoint from before those cannot be told from one that was given up, and is not called saved.
