# HANG 120: voters who leave in good order, a second apart, hand nothing over

**Fixed.** The wait before a handover no longer begins again with each leader.

## How it showed

An independent test of the history found it. The first peer had restarted, so it no longer led. Eight others got SIGTERM a second apart, oldest first. The list stayed at nine voters with one online, and `recover` needed `--force`.

## Cause

A leader that resigns is replaced at once. Each new one waited 1.5 s of its own before it proposed the handover, so none was proposed before the first leaver that was needed gave up, after 4 s.

## Fix

The wait is counted from the resignation that left the rest short of a quorum, which every voter knows. From then on the steward leads, if it stays and can be dialled, so that no ballot is cut short by its leader's resigning.

## Tests

`voters_who_quit_oldest_first_hand_over_at_any_pace`, in `crates/lab/tests/resignations.rs`, plays three sizes at ten paces.

## What is left

Where fewer than three voters stay and the steward is not among them, the list is left as it is, so that any quorum of it can start again. That is [HANG 4](hang-04-voters-leave-in-a-long-epoch.md#what-is-left).
