# LATE 2: a peer with any company never looks up the invitation's name again

**Open.** A swarm can stay split although a host name in the invitation leads to its other part.

## How it showed

The first of three peers was away while the other two changed their addresses, and came back at a new address under its old name. They had not met after three minutes,
and nothing was saved: the epoch was 348, and the saved one 10. A peer that was alone did find it.

## Cause

`look_again` in `crates/node/src/net/members.rs` looks names up only while the peer has no session at all.

## Fix

Not tried. Look them up every 30 s or so regardless, and greet only addresses that are new. It costs that many DNS queries.

## Tests

`a_peer_that_has_company_looks_up_its_invitations_name_again`, in `crates/node/src/net/tests/known_issues.rs`. Without the company it passes.

## Cost

None, as nothing was changed.

## What is left

It is likely in a small run on changing addresses. Restart any peer of the part that has lost the named one: names are looked up at each start.
