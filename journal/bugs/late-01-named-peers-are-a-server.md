# LATE 1: once the peers that an invitation names are gone, nobody gets in

**Open.** For newcomers, the peers in their invitation are a central server.

## How it showed

In the outside check's `named-peer-gone`, two who were invited while six dialable peers ran never got in. In six simulated hours of ordinary churn, five newcomers
waited 3 to 28 minutes. Members found each other, even after a blackout.

## Cause

`swarmstep invite` copies only the organiser's file `peers` into an invitation, and a newcomer has nowhere else to look.

## Fix

Not tried. `invite` could ask the swarm, and name up to 16 of its steadiest dialable peers. That makes it unlikely, and [no more](no-complete-fix.md#limit-5-a-peer-knows-no-live-address).

## Tests

`a_newcomer_gets_in_after_the_peers_that_its_invitation_names_have_gone`, in `crates/lab/tests/known_issues.rs`. The checker counts it as the excuse `newcomer_shut_out`.

## Cost

None, as nothing was changed.

## What is left

Over months it is nearly certain, unless one named peer stays up. Name several, one of them by a host name that you can point elsewhere. A newcomer gets in with `--peer` and any live member's address.
