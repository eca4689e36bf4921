# WRONG 6: an old or empty disk answers before it has caught up

**Open.** A peer that has just started can tell an epoch below its own earlier ones, or one that lacks the saved checkpoint.

## How it showed

The outside check's `old-disk-behind-a-cut` told epoch 23 after 70, and `one-old-disk-of-three` 10 after 40. Those answers were not backed. In 153 of 2,926
simulated storms a wiped or old disk told a lower epoch; in 93 it called it backed, and in 14 of those there was no order or fork (seed 12000404).

## Cause

`Peer::wait` clears a started peer once it is in any running round, a minority's too, and clears one of fewer than four voters after a minute alone.
The backed answers were not traced. Most likely the higher epoch was an unbacked branch's, and only the lost disk had its mark.

## Fix

Not tried. Let the first answer after a start wait until it is backed, unless the charter has `go_on_alone`. A waiting peer must still fetch, store, serve,
vote once it has caught up, and answer `export` and `recover`. [WRONG 14](wrong-14-idle-swarm-never-backed.md) had to be fixed first, or a peer in an idle swarm would wait for ever, and is.

The price: a minority takes no restarted peers, and with under four voters all must be there. Tests that rely on an unbacked first answer,
such as `one_of_two_voters_that_finds_nobody_says_so_and_then_trains_alone_unbacked` and the case `many-musters`, must be replaced.

## Tests

`an_old_disk_behind_a_cut_tells_no_lower_epoch` and `a_peer_that_restarts_behind_a_cut_tells_no_epoch_that_lacks_the_saved_checkpoint`, in
`crates/lab/tests/known_issues.rs`. The lab's checker counts these as the excuses `answered_too_soon` and `unbacked_below_saved`.

## Cost

None, as nothing was changed.

## What is left

A peer that restarts while it cannot reach the quorum may tell an epoch that lacks what is saved. With an old or empty disk, the number may also be lower than
one it told before. Wait for `backed` before you use a first answer: the weights are then the quorum's, though after a lost disk the number can still be lower.
