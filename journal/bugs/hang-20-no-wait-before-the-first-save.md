# HANG 20: before the first save, a waiting peer blames the network or gives up

**Fixed.** Such a peer says that it waits for the first weights or a later state.

## How it showed

The review of b89677d found it.
A first peer whose first weights were missing said for 80 s that it was looking for the swarm, with another peer up. A Python peer that was no holder, and the first
back after a blackout, raised `NoRouteError` after 60 s. With a saved checkpoint it waits, and says so.

## Cause

With the floor at epoch 0, `Peer::may_go_on` is true of any tip, so `Peer::wait` never gives `Wait::State`, and the phase stays `Searching`.

## Fix

A peer that has no state, no seal and no round waits for a state, if it has a mark or is the founder. A true newcomer still gets `NoRouteError`.

## Tests

`before_the_first_save_a_peer_that_is_back_without_a_state_says_what_it_waits_for`, in `crates/protocol/tests/hostile/waits.rs`. It failed before.

## Cost

Such a peer now waits without end if its network is at fault, as it always did once something was saved.

## Attacks

Each of four peers in turn came back without a state while the others were frozen. It named a wait, and once they woke it got a state and named none. When all four lost
their states, all named a wait. On a wholly empty disk only the founder does, since any other is then a newcomer. This was not tried from Python.
