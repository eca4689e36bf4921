# LATE 18: a peer that waited for a quorum was told to use smaller batches

**Fixed.**

## How it showed

A tester who held clients' records against the promises found it at 3e1efd7. All seven waiting peers in two cases warned that their samples were not counted because their batches were too slow.

## Cause

That warning comes after ten epochs with a seat and no samples. Since [the fix of WRONG 6](wrong-06-answers-before-catching-up.md) a peer can have a seat and be given no batch.

## Fix

Epochs in which a peer is held back do not count towards it.

## Tests

`test_a_peer_that_waits_for_a_quorum_is_not_told_that_its_batches_are_too_slow`, in `python/tests/test_branches.py`, failed before.

## Cost

None.
