# HOLE 230: a revoked peer confirms the next revocation

**Fixed.** No peer's word counts whose volunteer the folder has revoked.

## How it showed

A second independent test of the organiser's tools found it. Mallory was revoked while her machine was off. Later it was the only one online, and `revoke eve` succeeded on its word. The swarm expelled it unheard, and Eve's invitation worked.

## Cause

An answer was judged only by the revocations of the name in hand.

## Fix

It is judged by all of the folder's. A line for `--deliver` carries the last 32 others too.

## Tests

`a_peer_that_has_missed_its_own_revocation_cannot_confirm_the_next` in crates/cli/tests/invitations.rs.

## Cost

A line for `--deliver` can be some kilobytes long.

## What is left

`--deliver` still takes the word of a peer that has missed its own revocation, if 32 more were signed since.
