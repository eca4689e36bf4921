# HANG 200: an order that was signed and never delivered stops `recover` for good

**Narrowed.** Found by an independent test of the operator's tools.

**What a user can do.** Run `sign --abandon`.

## How it showed

A `rollback --offline` was signed, and the answer never pasted. From then on `recover` asked for a peer that had the order, and only another order ended that.

## Cause

The key's folder cannot tell an order that nobody got from one that only absent peers have.

## Fix

`swarmstep sign --abandon` notes that it was not delivered, and the refusal names that. With the key online the folder knows by itself.

## Test

`peers_that_have_missed_the_last_order_confirm_no_amendment_unless_it_was_never_delivered`, in `crates/cli/tests/organiser/orders.rs`.

## Cost, and what is left

Until the organiser says so, `recover` on a timer still refuses. No safe rule can end that, since two runs look the same to the key's folder and to every peer in reach.
In one the answer is never pasted. In the other it is pasted late, and reaches only the two voters who then go off. A warrant for the other three is right in the first run.
In the second it gives the run two histories when those two come back. Anchors that are made after the signing prove nothing, since the waiting command takes the answer at any time.
