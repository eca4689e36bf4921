# HANG 29: after a blackout, waiting voters whose addresses had lapsed never made a quorum

**Fixed.**

## How it showed

A tester of the operator's tools found it at 3e1efd7, on real processes. Two of three voters started after a blackout and waited. Their routers forgot the forwarded ports, and then the third started,
which both could dial. All three were still waiting after 150 s, in four runs of four.

## Cause

A round that waits for an anchor was begun again when its members changed, but not when their addresses did. No seal renews such a roster, so its hosts stayed peers whom nobody could dial.

## Fix

A changed address makes that roster outdated too (`verdict::is_outdated`). That was not enough where an anchor came first and nobody in the round trained. So a running round
whose close is far off also begins again once a member can no longer be dialled (`verdict::needs_new_cards`).

## Tests

`voters_that_wait_after_a_blackout_make_a_quorum_though_their_addresses_have_lapsed` and `a_round_with_no_close_in_sight_leaves_hosts_whose_addresses_have_lapsed`,
in `crates/protocol/tests/hostile/roles.rs`, failed before.

## Attacks

A second tester played the first two cases twice each, and the swarm saved again after 31 and about 50 s. Five voters, a lapse with no cut, and an idle swarm held too.

## Cost

One more roster for each change of address, in a round that waits or is far from its close.
