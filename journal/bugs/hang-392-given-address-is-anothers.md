# HANG 392: a peer that was given the first peer's public address dialled nobody

**Fixed.** It meets that peer, warns, and does without the address.

## How it showed

An independent test of the core found it. With the first peer's options copied to a second machine, that sent nothing in 90 s.

## Cause

A peer never dialled the address that it announced, and its invitation named no other.

## Fix

Until a call has proved a given address, the peer dials it every 20 s. If another member answers, it is withdrawn.

## Tests

`a_peer_that_is_given_another_members_address_meets_that_member_and_gives_the_address_up`, in `crates/node/src/net/tests/moves.rs`.
