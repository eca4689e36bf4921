# LATE 17: with quick epochs, `backed` stayed false for seconds with no fault

**Fixed.**

## How it showed

A tester who held clients' records against the promises found it at 3e1efd7. With epochs of under a second, clients saw no backed answer for 3 to 6 s. The documents say about a second, and the check from outside allows three.
That alone failed 11 of 63 runs.

## Cause

A new head is anchored once a second at most. Since [the fix of WRONG 5](wrong-05-backed-epoch-discarded.md) it is backed only by the anchor after that, and by then the loop often has the next epoch.
A read of `backed` waited for the anchor only after five seconds of that.

## Fix

It waits after a second and a half. The check from outside is unchanged.

## Tests

`test_such_a_loop_waits_for_an_anchor_after_two_seconds_at_most`, in `python/tests/test_branches.py`, failed before.

## Cost

A loop that reads `backed` at every step, in a run whose epochs are quicker than anchors, waits up to two seconds after every second and a half. A second tester measured a fifth fewer steps with epochs of 0.4 s, and no loss with epochs of 2 s.
`status()["backed_epoch"]` never waits.
