# LATE 35: where updates spread slowly, voters who had gone were never replaced

**Fixed.** Nothing was lost by it, but such a swarm would have lost its quorum as its voters left one by one.

## How it showed

The fuzzer found it, with seed 80002190 and `--add empty-folders,old-disks,full-disks,hung-disks,failed-reads` at b22b046: "stale voters". The only dialable peer came back with an emptied folder.
Four minutes and over twenty anchors later its old key still had a vote, and its new one had none. The disks had no part in it.

## Cause

A leader whose proposal has failed drops no voter in its further ballots for that anchor, since the others may hear a voter that it does not. But a voter also prevotes only a head that it has reached.
An update took 14 s to get through that peer's uplink, and a ballot lasts 6 s. So the first ballot on every head failed, and the next seal came before the next handover could be proposed.

## Fix

When a handover has failed on a new head, the leader proposes it once more on the anchored head, as soon as that is backed (`Leader::handover_on_anchored_head`). The voters have reached that one.
What a voter checks before it prevotes a handover is as it was.

## Tests

`a_voter_that_is_gone_is_replaced_though_the_others_are_always_fetching_the_newest_update`, in `crates/lab/tests/meeting_again.rs`, failed before. In 16 of its 20 plays the voter was still listed after a minute, and in 7 at the end, after 160 s. The seed passes.

## Cost

If the voters do hear the one who would be dropped, the second try fails too, and the next anchor is 6 s later for it.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. Three of seven voters left, behind 4 and 7 Mbit/s, and saving went on.
