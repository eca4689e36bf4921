# WRONG 2357: after Ctrl-C, `restore()` loaded an old state

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

Ctrl-C ended `minimize` in a wait. With the peer at epoch 58, `restore()` loaded epoch 30.

## Cause

The node's next turn waited on the desk, and was given out however old it was.

## Fix

A loop that comes back with no turn answers the first that it finds with nothing, and takes the next. That covers `Peer.skip`, `step` and a resumed run too.

## Cost

One empty turn after an interrupted wait.

## Test

In `python/tests/test_odd_programs.py`: `test_restore_after_an_interrupted_wait_loads_the_newest_state`.
