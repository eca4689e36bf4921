# LATE 32: a peer that had restarted behind a cut seldom tried its invitation's address

**Fixed.** It cost up to 30 s after the cut had healed.

## How it showed

The fuzzer found it: `lab fuzz --seeds 20000226 --add empty-folders,old-disks,full-disks,hung-disks,failed-reads`, "waits for seat without cause". Of 26 peers one could be dialled. An undialable one
restarted behind a cut, and answered 63.6 s after that healed. It took 24 s to greet the server, 18 s to fetch the state over the server's 6 Mbit/s, and 20 s to be seated.

## Cause

A peer in a round of its own greets the 16 addresses that it heard of last, and the one that answered last, every few seconds. All others have their turn every 30 s. After a start no address has an age and none has answered,
so the 16 were simply the highest. This peer had 24 on its disk that led nowhere, and its invitation's was the lowest.

## Fix

In `crates/protocol/src/membership/address_book.rs`, until a greeting is answered, the first address that the peer started with stands for the one that answered last. That is one from its invitation or from `--peer`.
Its other addresses have their turn as before. The time that the state took is [LATE 9](late-09-other-late-seeds.md).

## Tests

`a_peer_that_has_met_nobody_since_its_start_soon_greets_its_invitations_address_however_many_it_remembers`, in `crates/protocol/src/tests/addresses.rs`, failed before.
The seed shows nothing about the fix: by ace7f90 it passed without it, since timing had moved.

## Cost

Seventeen addresses share the greetings of sixteen.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. 20 restarts, some with cuts and 24 dead addresses, took at most 33 s.
