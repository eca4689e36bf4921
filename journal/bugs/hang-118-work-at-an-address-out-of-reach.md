# HANG 118: a peer is given work at an address that most cannot dial

**Fixed.**

## How it showed

An independent test of home networks found it at 31daad28. With one trainer in the first peer's home and ten volunteers elsewhere, 10 of 79 epochs closed.
Volunteers stored the trainer's private address, and dialled it in their own homes. One wrong `--public-address` did the same: 15 of 71 epochs.

## Cause

A roster takes any address for one that all can dial. The trainer met only the first peer, inside the home, so its call back succeeded and it announced its private address.
A given address was never tested. Everybody else then went through a relay, whose budget is for two pairs.

## Fix

- A peer announces no address that carries less far than that of a member whom it has met (`Reach::member_is_at`). The first peer's hello already says where the world dials it, so this needs no new message.
- A given address is announced at once, since the first peer has nobody to test it with. Members outside the home are asked to call it, at the start and whenever nobody has for 20 s.
  After two failures it is withdrawn, with a warning, and the first call that gets through brings it back (`net/given_address.rs`).
- Housemates hear of a given address only once it has worked. Otherwise one mistake in a swarm on a single network would make all the others undialable.
- The address book keeps no address that carries less far than all at which the peer has been answered or was started.

Two other ways were thought through. The roster's maker could drop the narrower addresses, but one wrong public address would then be the only one left.
Housemates could test a given address too, but behind a router without hairpinning they would refute the first peer's true one.

## Tests

In `crates/cli/tests/nat/main.rs`: `housemates_of_the_only_dialable_peer_announce_no_private_address`, `housemates_neither_announce_a_private_address_nor_refute_a_given_public_one`
and `a_given_address_is_in_the_roster_only_while_calls_to_it_get_through`. All three failed before.

## Cost

Housemates of a peer that the world dials do no summing unless they can be dialled from outside too, and stay so until they restart.
A given address costs one call in 20 s. Its test is a new message, so a run that began with version 3000 has it only after `amend --upgrade`.

## What is left

The roster that the first volunteer from outside is shown was made before the home knew of anybody outside, and may have private addresses. The next has none.
A wrong public address in a swarm that has no member outside its own network is not noticed.
