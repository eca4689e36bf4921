# LATE 1502: every peer waited for a state after an order, though one was in reach

**Fixed.** The fault was the simulator's, and no peer or command has changed.

## How it showed

The fuzzer found it, as seed 81000367 with `--add muon,codec --without several-groups`.

## Cause

Old disks had forked the anchors, and the branch that went on had sealed a rival list of amendments. The simulated organiser ordered a recovery from that branch, and named the other list in the order.
No peer follows a branch that has a rival of an order's list, so none could go on. The real command names only a list that the order's head can still be given (`Draft::amendments`).

## Fix

The simulated organiser does as the command does, and goes on from the list that it has named.

## Tests

`no_peer_waits_for_a_state_without_cause_after_an_order`, in `crates/lab/tests/known_issues.rs`.
