# HANG 6: the peer that invitations name never comes back from an empty disk

**Fixed.** A peer that has no charter listens while it searches, has its router forward the port, and takes the charter from a member who calls.

## How it showed

The review of b89677d found it.
In the outside check's `first-peer-wiped`, five members ran on and kept the first peer's address. It and a newcomer said "no peer of the swarm answers" for all 90 s.

## Cause

Without a charter, `papers` in `crates/node/src/join.rs` only dials the invitation's addresses, which are its own. It does not listen yet, so the members' calls fail.

## Fix

Members never forget their invitation's addresses, and go on dialling them. The emptied peer answers such a call with `NeedsCharter` and a pass, and the caller
sends the charter and the addresses that it knows (`crates/node/src/admission/callers.rs`). The caller need not be dialable, nor trusted: the invitation names the
charter's hash. The peer then joins as any newcomer does. Its key is new, so it is not the founder, and has no vote until the voters seat it.

## Tests

In `crates/node/tests/node/joining.rs`: `the_peer_that_invitations_name_comes_back_from_an_empty_disk`, which failed before, and
`the_named_peer_that_has_lost_its_folder_joins_the_history_that_is_saved`. The case `first-peer-wiped` passes.

## Cost

One more kind of answer at the door, in version 17 of the wire. The search holds the peer's port, and at most 128 handshakes and 64 charters. Each calling volunteer may send one of over 1 MB at a time, and that may have 64 MB.

## Attacks

From reading: a stranger is hung up on before it can send a parcel, and no caller can bring another charter. The peer knows no revocations yet, so a revoked member
can bring the true charter, with addresses of its own choice. The invitation's places are still dialled, and the members still call.

Four invitations could hold all four places for charters, by sending nothing, and later those for long ones, by sending 1 MB. Volunteers no longer share places for long charters. The tests, in
`crates/node/src/net/tests/scouting.rs`, failed before: `four_members_that_call_and_send_nothing_do_not_keep_the_charter_from_an_emptied_peer` and `members_that_stall_in_long_charters_do_not_keep_out_one_that_is_long_too`.

## Behind a router

The router was asked to forward the port only once the peer had the charter, so no call got through. Now it is asked after five seconds in which nobody has answered, if the port was given.
`the_peer_that_invitations_name_comes_back_from_an_empty_disk_behind_its_router`, in `crates/cli/tests/nat/upnp.rs`, failed before.

The peer must be started as it was, with `--listen` and the port that invitations name. On another port it knows no live address and nobody knows its own, which is [LIMIT 5](no-complete-fix.md#limit-5-a-peer-knows-no-live-address).
We did not have it guess the port from its invitation: a newcomer on the first peer's machine would then take that port whenever the first peer was off.
