# LATE 12: a round whose host could not be dialled shut the others out

**Fixed.** Such a round begins again once one of its members can be dialled.

## How it showed

The fuzzer found it.
`lab fuzz --seeds 5004449`, once another change had shifted its timing. The only dialable peer restarted, and was mustered a moment before its address had been tested.
Twelve others met it again and again, and were in no round for 77 s.

## Cause

With nobody dialable in its roster, the round's host was a peer behind NAT, with whom nobody else could check in. So it saw no guests, and had no reason for a new roster before its next seal.

## Fix

Such a host begins the round again as soon as a member's card has an address (`verdict::is_shut`).

## Tests

That seed is in `the_same_holds_for_storms_in_which_peers_once_lost_each_other`, and failed before. `a_round_whose_host_cannot_be_dialled_goes_to_a_member_that_turns_out_to_be_dialable`,
in `crates/protocol/tests/hostile/roles.rs`, aims at the cause, and fails without the fix.

## Cost

One more muster, in such a round only.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. 20 restarts, some with cuts and 24 dead addresses, took at most 33 s.
