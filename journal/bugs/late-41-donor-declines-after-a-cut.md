# LATE 41: after a short cut, the only donor can decline every request for most of a minute

**Open.** It costs time only.

## How it showed

Whoever fixed HANG 33 found it among 300 scripted swarms, each of whose peers had been alone for 12 to 24 s. In two, the voters were on one branch within 14 s, and made no anchor for 45 s more. No real process was tried.

## Cause

Only half traced, in one of the two. The only voter with the state put its own uplink at 800 bytes a second, and declined the others' requests. A cut looks like a link that has collapsed, which may be why.

## What is left

All of it: no fix was tried. The expected failure is `they_do_so_within_a_minute_whatever_the_cut_has_done_to_the_donors_measured_uplink`, in `crates/protocol/tests/hostile/sieges.rs`. It shows the delay, and not its cause.
