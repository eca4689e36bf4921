# HANG 2102: a run stops when its only voter reboots

**Open.** It neither trains nor answers until its user claims its folder.

**What a user can do.** Run `swarmstep claim` on that machine.

## How it showed

A first peer and one volunteer train, and the first peer reboots. It never answers again, and nor does the volunteer once it restarts.

The same happens in a run of three once one is revoked, since the warrant for the other two lets the first peer go on alone. An independent test of the operator's tools, by a model, showed that 3 times of 3.

The lab's checker took this for [LIMIT 3](no-complete-fix.md#limit-3-too-many-voters-vanish-for-good-without-a-word), and printed "Passed", until [CHECK 2107](check-2107-stalls-passed.md). A review of the round's changes, by a model, found that.

## Cause

A sole voter cannot tell its disk from a snapshot once its token is gone ([HANG 420](hang-420-restart-awaits-a-claim.md)). That is a reason to hold back its vote. But a peer does no work before its first answer.

## Fix

None has been tried. It could train without answering, or a peer that ran through the reboot could vouch for its disk.

## Test

`a_sole_voter_goes_on_after_a_reboot`, in `crates/lab/tests/stalls.rs`, is an expected failure. The checker's excuse is `awaits_claim`.
