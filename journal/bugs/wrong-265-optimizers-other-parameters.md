# WRONG 265: what else the loop's optimizer trained was dropped

**Fixed.** Found by an independent test of the connectors.

## How it showed

A head beside the model stayed random, and the shared model was trained through it.

## Cause

The user's optimizer was replaced unread.

## Fix

All three connectors refuse an optimizer that has a parameter outside the model, or lacks one that the run trains. A replaced optimizer raises if it is stepped while the peer is open.

## Tests

`python/tests/test_users_parts.py`, `test_an_optimizer_that_would_learn_something_else_is_refused`.

## Cost, and what is left

A placeholder optimizer must be given the model's parameters.
