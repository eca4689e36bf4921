# LATE 17: with quick epochs, `backed` stayed false for seconds with no fault

**Fixed.**

## How it showed

A tester who held clients' records against the promises found it at 3e1efd7. With epochs of under a second, clients saw no backed answer for 3 to 6 s. The documents say about a second, and the check from outside allows three.
That alone failed 11 of 63 runs.

## Cause

A new head is anchored once a second at most. Since [the fix of WRONG 5](wrong-05-backed-epoch-discarded.md) it is backed only by the anchor after that, and by then the loop often has the next epoch.
A read of `backed` waited for the anchor only after five seconds of that.

## Fix

It waits after 0.9 s. The check from outside is unchanged.

At first it waited after 1.5 s, which with the wait of 2 s could exceed the three that are allowed. A later check saw 3.8 s in two cases of 33, on a machine with three times as much work as cores.
That could not be repeated at will, so no real process has shown that the shorter time ends it.

## Tests

`test_such_a_loop_waits_for_an_anchor_after_a_second_at_most`, in `python/tests/test_branches.py`, failed before.

## Cost

A loop that reads `backed` at every step, in a run whose epochs are quicker than anchors, waits up to two seconds after every 0.9 s. With 1.5 s a second tester measured a fifth fewer steps with epochs of 0.4 s, and no loss with epochs of 2 s. With 0.9 s a third measured 30 to 36% fewer epochs, in one run on a loaded machine, and no gap over 2.7 s.
`status()["backed_epoch"]` never waits.
