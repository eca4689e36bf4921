# WRONG 9: after a pause, a stale epoch is told as backed

**Open.** A peer that does not notice a pause can call an epoch backed although a later one is saved.

## How it showed

After pauses under 1.5 s, 45 answers in 13 runs of the outside check's `blinks` were backed and below `saved`; so were those of seeds 11001102 and 10320146.
With the boot clock stopped too, as in a paused virtual machine (emulated), a peer called epoch 15 backed for some 14 s while 125 was saved.
A true suspend is noticed. The state was always on the right branch.

## Cause

A peer knows that it slept only by a gap of over `FROZEN` (`context.rs`) on the boot clock. Until then its last anchor counts as fresh.

## Fix

Not tried. The node could count a forward jump of the wall clock as a waking; a false alarm costs a moment unbacked. A lower `FROZEN` narrows the short case.
[Neither can be complete](no-complete-fix.md#limit-6-a-pause-that-no-clock-shows).

## Tests

`after_a_short_pause_no_epoch_below_the_saved_one_is_told_as_backed`, in `crates/protocol/tests/hostile/known_issues.rs`. The stopped clock has no test of its own.

## Cost

None, as nothing was changed.

## What is left

`backed` says which branch a peer is on, and not that its epoch is the newest. After a short pause it may be an epoch behind, and after a virtual machine's
pause any number, for up to 24 s. Restart the peer after resuming such a machine, or use `swarmstep export` to get the newest saved checkpoint.
