# WRONG 33: `revoke` said "not in force yet" of a revocation that was

**Fixed.** It now says **THE REVOCATION MAY BE IN FORCE**, and how to make sure.

## How it showed

A tester of the clients and the organiser's tools found it at 0c8a5b6, on real processes. The only peer that `revoke` reached was the revoked volunteer's. That peer took the revocation, passed it on and left, and the organiser was told that nobody had it.

## Cause

A revoked peer's answer rightly does not count, and any answer can be lost. The command took "no answer that counts" for "not delivered". [WRONG 15](wrong-15-order-in-force-unsaid.md) was the same mistake in the orders.

## Fix

A delivery says whether a connection was made (`crates/node/src/courier.rs`). Only if none was does the command say that the revocation is not in force, "unless an earlier try has delivered it".

## Tests

`a_revocation_that_only_the_revoked_peer_has_taken_may_be_in_force`, in `crates/cli/tests/invitations.rs`, failed before.

## Attacks

A tester at 69f08a4 tried a refused port, the revoked peer alone, and a paused peer. Each message was true.

## Cost

It also says "may" if whatever accepted the connection was no peer at all.
