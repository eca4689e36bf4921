# HOLE 10: two keys that claim a huge uplink stall the run

**Open.** A member who changes the code can take the deciders' places and then decide nothing.

## How it showed

Two of twelve peers put the largest uplink on their cards, checked in as usual, and sent no proposal or vote. Five minutes had 0 to 8 epochs.

## Cause

Deciders are chosen by the uplinks that peers claim for themselves. Only a dead one is passed over, and the next round does not remember who failed.

## Fix

Not tried. It takes uplinks that others have measured, or a memory of failures that outlasts the round. One invitation admits many keys, so that memory must go by invitation.

## Tests

`two_keys_that_claim_a_huge_uplink_and_propose_nothing_do_not_stall_the_run`, in `crates/protocol/tests/hostile/known_issues.rs`.
Without the false claim some seeds still stall, so measuring the uplinks alone will not make it pass.

## Cost

None, as nothing was changed.

## What is left

The run closes few epochs or none for as long as the member keeps it up. Nothing is lost. The organiser can revoke the member, but no warning names it.
