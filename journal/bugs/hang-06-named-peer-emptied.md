# HANG 6: the peer that invitations name never comes back from an empty disk

**Open.** If invitations name only one peer and it loses its folder, neither it nor any newcomer gets in.

## How it showed

In the outside check's `first-peer-wiped`, five members ran on and kept the first peer's address. It and a newcomer said "no peer of the swarm answers" for all 90 s.

## Cause

Without a charter, `papers` in `crates/node/src/join.rs` only dials the invitation's addresses, which are its own. It does not listen yet, so the members' calls fail.

## Fix

Not tried. Listen during the search, and fetch the charter from a caller that shows a pass. The invitation names the charter's hash, so the caller need not be trusted.

## Tests

`the_peer_that_invitations_name_comes_back_from_an_empty_disk`, in `crates/node/tests/node/known_issues.rs`.

## Cost

None, as nothing was changed.

## What is left

That peer gives up after its patience, and so do newcomers. Start it once with `--peer` and the address of any member that can be dialled.
Let invitations name several peers.
