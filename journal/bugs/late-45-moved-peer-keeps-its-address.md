# LATE 45: a dialable peer that moved kept its old address, and was shut out if another peer got it

**Narrowed.** A peer now dials its own address every 20 s. It meets whoever has been given that address, and finds its new one.

**What a user can do.** Restart the peer.

## How it showed

A tester of the links found it at 69f08a4, on real processes in network namespaces. 0c8a5b6 does the same. Two dialable peers got each other's IP address while they ran, and nobody else could be dialled.
One of the two was still alone 188 s later, three times of three. In a swarm of three nothing more was saved. It was enough that one peer got the other's old address.

When the only dialable peer moved, the others found it by its host name, but every roster gave its old address for the rest of its life.

## Cause

A peer learnt of a move only from a call that it had made, so one with nobody to dial never did. It also never dialled the address that it announced, which was now the one place where it could find the swarm.

## Fix

In `crates/node/src/net/own_address.rs`, a peer dials the address that it has found for itself, at once and then every 20 s. A configured address is left alone.

- If a member answers there, the two have met, and call backs correct both addresses. For that a peer now also calls back at its own address.
- It takes another address only if its own used to lead to itself and no longer does, all its callers from as far away name the same new one, and its own dial of that reaches itself. A dial through a housemate's shortcut does not count.
- After two failed dials, connections to the old address from before the first no longer count against the new one. A housemate's never leaves the router, and so outlasts the move.
- Behind a router that cannot be dialled from inside it can check neither address. It moves if all its callers name the same new one, of the same IP version, and two volunteers are among them.

One caller's word alone would not do: in a quiet swarm any member could then replace an address that works.

## Tests

They are in `crates/node/src/net/tests/moves.rs`. Three failed before: `a_peer_meets_the_one_who_has_been_given_its_address`, `a_peer_calls_back_the_one_who_has_been_given_its_address` and
`a_peer_with_nobody_to_dial_announces_the_address_that_it_has_moved_to`. Four more have a caller lie. In the tester's cases the swarm is now together 15 to 19 s after the move, and the only dialable peer announces its new address.

## Attacks

A tester at 4fb538e moved the only dialable peer again and again: twice within 14 s, while it was paused, and behind a router that can be dialled from inside.
It announced the right address within about 25 s each time, except with a second peer in its house, where the old one was still announced after 84 s and 144 s.
`a_peer_announces_its_new_address_though_a_connection_to_the_old_one_has_lasted` and `without_hairpinning_a_peer_takes_the_address_at_which_two_volunteers_have_called` failed before the last two rules.
In network namespaces, two moves beside a housemate were then announced after 25 s and 4 s. Without hairpinning five of six were, the slowest after 75 s.
The other was not within 100 s, and we have not traced why. Training went on in all.

## Cost

One more handshake every 20 s for each dialable peer, with itself. Beside a housemate, a move takes up to 40 s.
Two hostile volunteers who are the only callers of a peer without hairpinning can have their relay announced.

## What is left

Behind a router that cannot be dialled from inside, a peer whose callers are all one volunteer's cannot tell a move from a lie. If it has nobody to dial, it keeps its old address until it is restarted. So does one whose callers disagree, for as long as they do.
The others find it by its host name and train, but the rosters give a dead address.
`a_peer_with_nobody_to_dial_announces_its_new_address_without_hairpinning` is expected to fail.

From reading, a member that can be dialled can still have a false address announced, as it could before: it asks for a call back, lies about where that came from, and confirms the lie with a call of its own.
The peer's next call to an honest member puts that right.
