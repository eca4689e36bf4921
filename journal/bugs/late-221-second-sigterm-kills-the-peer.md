# LATE 221: a forwarded SIGTERM killed the peer as it left

**Fixed.** Found by an independent test of the clients.

## How it showed

Every process of a torchrun job got SIGTERM, and torchrun passed its own on. The peer died before it had stored its state.

## Cause

The first signal restored the default action.

## Fix

For 8 s further signals are ignored while the peer is leaving.

## Tests

`test_sigterm_makes_the_peer_leave_and_ends_the_program_in_spite_of` in `python/tests/test_process.py`.
