# LATE 2: a peer with any company never looks up the invitation's name again

**Fixed.** Names are looked up every 30 s in company too.

## How it showed

The review of b89677d found it.
The first of three peers was away while the other two changed their addresses, and came back at a new address under its old name. They had not met after three minutes,
and nothing was saved: the epoch was 348, and the saved one 10. A peer that was alone did find it.

## Cause

`look_again` in `crates/node/src/net/members.rs` looks names up only while the peer has no session at all.

## Fix

A peer with company looks its names up every 30 s, and greets each address that they lead to until a member has answered there. From then on the protocol remembers it.

## Tests

`a_peer_that_has_company_looks_up_its_invitations_name_again`, in `crates/node/src/net/tests/admission.rs`, which failed before.
`outside/bugs/late_02_a_moved_name_is_never_looked_up.py` (at c82c81d5) passed.

## Cost

Two lookups a minute for each name and peer, and as many dials while the named machine is off.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. Its script passes. The tester found [LATE 40](late-40-slow-name-never-found.md).

At 69f08a4 another moved the named peer twelve times, with the system's resolver. All were together again in 8 to 27 s.

## What is left

A name that is given with `--peer` at a peer's start is looked up only then.
