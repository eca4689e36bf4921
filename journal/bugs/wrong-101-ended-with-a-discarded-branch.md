# WRONG 101: a trainer is told that the run has ended, with a discarded branch in its model

**Fixed.** `ended` comes only with a state that a quorum has anchored as the run's last.

## How it showed

An independent test of the history found it. A trainer was cut off and reached the schedule's last step alone. Its line came back for 3 s, which brought the anchor and not the state.
About 75 s later its loop had `ended`, and it exited with weights that were not the run's.

## Cause

`look_for_finish` took the tip for saved if the saved checkpoint had as many updates, which is so on every branch. In a closed run it finished after a minute on any branch at all.

## Fix

A peer finishes only if an anchor names a seal of its own history that ends the run with the same state. A peer whose branch is closed without that has nobody left to ask:
`join` leaves, and a Python loop gets `StoppedError`. With `go_on_alone` a peer still finishes after a minute, unless it knows that a quorum has ended elsewhere.

## Tests

In `crates/protocol/tests/hostile/amendments.rs`: `a_peer_that_hears_of_the_quorums_last_checkpoint_and_cannot_fetch_it_does_not_finish_with_its_own` and
`a_peer_that_closes_the_run_alone_is_not_told_that_it_has_the_last_state`.

## Cost

A trainer on the wrong branch waits until a holder of the last state is back, and says so.
