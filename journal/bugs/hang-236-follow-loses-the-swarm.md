# HANG 236: `export --follow` loses the swarm when the first peer leaves

**Fixed.** Each visit also begins at the peers that answered the last.

## How it showed

A second independent test of the organiser's tools found it. The one peer that its invitation named left at epoch 12. The run saved 105, and the follower stayed at 15.

## Cause

Each checkpoint is a new visit, which knew only the invitation's addresses.

## Fix

The command keeps the addresses in reach from one visit to the next.

## Tests

`a_follower_outlasts_the_peer_that_it_was_sent_to_and_does_not_go_by_a_stopped_peers_folder` in crates/cli/tests/organiser/amendments.rs.
