# HANG 20: before the first save, a waiting peer blames the network or gives up

**Open.** While nothing is saved, a peer that has no state does not say that it waits for one.

## How it showed

A first peer whose first weights were missing said for 80 s that it was looking for the swarm, with another peer up. A Python peer that was no holder, and the first
back after a blackout, raised `NoRouteError` after 60 s. With a saved checkpoint it waits, and says so.

## Cause

With the floor at epoch 0, `Peer::may_go_on` is true of any tip, so `Peer::wait` never gives `Wait::State`, and the phase stays `Searching`.

## Fix

Not tried. Give that wait to a peer that has no state, if it has a mark or is the founder. A true newcomer must still get `NoRouteError`.

## Tests

`before_the_first_save_a_peer_that_is_back_without_a_state_says_what_it_waits_for`, in `crates/protocol/tests/hostile/known_issues.rs`.

## Cost

None, as nothing was changed.

## What is left

It happens only in a run that has saved nothing yet. Start the first peer, or another that has a state, and then this one again. If it is the first peer itself, see that its folder has `first-weights.safetensors`.
