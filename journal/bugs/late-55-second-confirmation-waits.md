# LATE 55: without a quorum, the first answer after a skip came three seconds late

**Fixed.**

## How it showed

Fuzz seed 1000500077 at 1dba4433 broke promise 4: "waits for newer_state without cause, 73.1 s after any churn". After a blackout the holders stayed away, and 13 of 32 voters had lost their votes.
The 152 peers waited [the minute](no-complete-fix.md#limit-11-the-minute-for-an-absent-voter-is-the-whole-of-promise-4s), confirmed their round at 254.4 s, and sealed a skip at once. They all answered at 257.4 s.

## Cause

The round after the skip must be confirmed too. A voter signed one confirmation every 3 s, whatever its round. The three seconds match, but we did not trace the messages.

## Fix

A voter confirms a new round at once, and peers pass that on if they entered that round later than the one that the voter last confirmed.

## Test

`a_new_round_is_confirmed_at_once_and_no_echo_is_passed_on`, in `runtime/confirmations.rs`. The seed passes, but that shows little, since it now takes another course and has no such wait.
