# LOST 2052: an idle first peer comes back, and all that its friend did meanwhile is discarded

**Narrowed.** The work is kept if the friend has stayed on. It is [still discarded](#what-is-left) if the friend has restarted meanwhile. Nothing saved is lost.

**What a user can do.** Let the first peer train too, or keep it on for as long as the others are.

## How it showed

An independent test of the saved history, by a model, let the first peer of a run of two sleep for a minute. It did not train, and its friend was behind a router. When it woke, 126 epochs were discarded.
A plain restart did the same in 8 of 26 tries.

## Cause

The first peer is a quorum, and anchored its old state before the friend had dialled it. A branch with a fresh anchor then beat every other, even one that went straight on from its head.

## Fix

- A peer whose guard is off follows a lively branch that has all of its own updates and more, though a fresh anchor names its round. Skips may be given up for that, unless they have amended or halted the run.
- The guard is always off with fewer than four voters. With more it stays off from when a quorum comes back until it anchors an update.
- Those on the longer branch do not go back at once, or the two sides would swap. They ask the voters, and give them 28 s if one says that its guard is off, and otherwise 2 s.

To wait 20 s for the last roster after a start or a waking was not built. It would miss a friend who is later than that, and a cut.
The first version gave every quorum the 28 s. Five tests of `idle_quorum.rs` then took over 50 s to come together, since their voters would never have followed.

A test of this fix, by a model, found that the first peer could then chase the friend for good, if the friend's uplink had slowed, and exit after five minutes. It took its own link for the slow one, and seals do not wait for such a peer.
They now wait for a sole voter whose anchors have stopped, whichever link is too thin.
To do so for each of three voters broke `a_peer_that_stays_slow_holds_the_others_up_only_once`. So three that follow a branch may still chase it, which nobody has played.

## Cost

With fewer than four voters, any member but a stranger can bring in a forged branch while the quorum is in touch. Before, it had to wait until the anchors stopped for 24 s.
With more, the time after a blackout in which it can lasts until the first update is anchored, and not only until the first anchor.

## What is left

The same test found two cases on real peers, for which no fix has been tried:

- **The friend has restarted** before they meet. Its 91 updates became 23, in 4 plays of 4. Only a lively round is followed, and only one who is in such a round waits. Holding the state should be enough, on both sides.
- **The first peer closed one more epoch** with the friend's contribution, and the friend closed the same without hearing of that. The states are equal, but `is_further_work` knows an update by its branch. That was 15 of 45 cuts with epochs of 0.6 s, and none of 6 with epochs of 6 s.

Four voters or more that stay in touch take no state without two witnesses. They cannot tell the work of trainers who were cut off from one member's forgery, so that work is given up though they have closed nothing.
So is the work of those who meet any quorum only after it has closed an epoch of its own.

## Tests

Three tests in `crates/lab/tests/idle_quorum.rs`, for one, three and five voters that sleep, restart or are cut off, and `a_friend_whose_uplink_has_slowed_waits_for_the_first_peer_that_follows_it`.
`so_it_does_if_that_friend_has_restarted` is an expected failure.
