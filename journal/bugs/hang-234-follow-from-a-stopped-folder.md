# HANG 234: `export --follow` from a stopped peer's folder copies nothing

**Fixed.** It hears the swarm before it chooses a checkpoint.

## How it showed

A second independent test of the organiser's tools found it. The run saved epochs 60 to 159, and the command asked again and again for epoch 9.

## Cause

Each visit answered from the folder's own disk, before any peer had.

## Fix

It waits until the survey is complete, or nobody answers.

## Tests

`a_follower_outlasts_the_peer_that_it_was_sent_to_and_does_not_go_by_a_stopped_peers_folder` in crates/cli/tests/organiser/amendments.rs.
