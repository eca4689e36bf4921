# HOLE 3: one member replaces the weights while a quorum is in touch

**Open.** Any invited member who changes the code can make honest peers adopt weights of its choice.

## How it showed

Three ways, each with one key. In the first two, honest peers of twelve adopt weights of 666.

1. A `Redirect` makes the member a peer's host, and it musters a round in which it alone decides.
2. A `Tally` with a roll of the others' cards, their addresses removed, makes it the only decider of an inherited round.
3. Whoever first brings a peer a true seal names the round on it. A visitor with no seat will do.

The documents called this defended.

## Cause

Cards and musters are not signed. `Follower::is_moved_by`, `on_papers` and `on_tally` take anybody's word, `decider::check` does not check the roster, and a peer
whose own step differs from the seal downloads the deciders' state (`Replica::follow`).

## Fix

It takes signed cards, and musters that the old deciders sign. Refusing unanchored states is not enough: the member stops the anchors and wins 24 s later.

A partial fix of 260 lines was tried at b89677d, and dropped:

- A peer is *guarded* for 24 s from an anchor, or from a voter's word that it is in touch with a quorum. For that, voters knock at each other every 3 s, and name their states.
- A guarded peer holds a download only if hashes link it to the anchor's head or floor, or to seals that two other voters hold.
- Voters prevote only a head from which their state descends by hash, and no handover that drops a voter whom they hear.
- A guarded proposer seals nothing in an unanchored round without a quorum, and a peer in a lively round refuses a muster without one.

It stopped all three ways on 40 seeds, and six sieges, and 300 storms passed. But it brought a hang: a member that led each voter six sound steps
onto a branch of its own stopped the anchors for good. (Having all return to the floor might cure that.) A member could still seal updates of its own within the
limit, forge anything with a second voter, and forge for peers that had just started. A cut-off minority idled for up to 24 s.

## Tests

The three marked HOLE 3 in `crates/protocol/tests/hostile/known_issues.rs`, and `a_peers_host_cannot_lure_it_into_a_round_of_its_own_and_seal_there` in `histories.rs` beside it.

## Cost

None, as nothing was changed.

## What is left

A hostile member can spoil the model at any time, even with a `--no-vote` invitation. It cannot happen by accident. Invite only people whom you trust, watch the loss,
and export checkpoints. Afterwards, revoke the member and use `swarmstep rollback`.
