# WRONG 1140: a quorum gave up an anchored epoch for one peer's round on the seal before

**Fixed.** The epoch was not yet backed, and nothing saved was lost.

## How it showed

Seed 79000020 at c82c81d5: "anchor 0.9 has a head that goes back from the last one, though no voter has stopped". Ten of eleven voters had applied epoch 3, and were
voting on it. The eleventh had restarted at epoch 2, and began a round of its own there. All ten left epoch 3 for that round.

## Cause

Epoch 3 was sealed after a view change, during a cut. When the cut healed, the voters finished an old lock, so a fresh anchor named epoch 2 and the round before the view change. Then two things met.

1. A branch counts as *vouched for* if each seal since the anchored head is by a round that nobody could have made up. A branch that ends at the head has no such seal, so it passed, whatever round was on it.
2. A peer's own branch also counts if it was lately in the anchor's round. That lapsed 30 s after the round, which the code took to outlast the anchor's 24 s. But this anchor was made 19 s after its round.

## Fix

- A view change's round on a seal that the peer has gone on from draws it back only if the newest anchor names that round (`peer/sync.rs`). This replaces a narrower rule, for rounds whose seal the peer has.
- Whether the peer was lately in the anchor's round is judged as of the anchor's making, so it does not lapse while that anchor is fresh (`runtime/recent_rounds.rs`).

## Test

`a_quorum_does_not_go_back_an_epoch_for_one_peer_that_has_changed_view_on_the_anchored_head`, in `crates/lab/tests/fuzz.rs`, replays the case. The swarm now goes on from epoch 3.
