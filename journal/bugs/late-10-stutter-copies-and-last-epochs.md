# LATE 10: peers that barely run, copied folders, and trainers that stop together

**Narrowed.** Three smaller faults cost time, or left two trainers with different last models. The second is fixed.

## How it showed

1. Two peers that ran for a moment in each second slowed the others' epochs thirtyfold (the outside check's `stutter`).
2. Two running copies of one folder kept unseating each other. Nothing was saved for 50 s, and no warning named the cause.
3. Two trainers on a capped uplink both stopped at epoch 6. The faster left before the other had the update, and they ended with different models, one of them unbacked.

## Cause

1. Not traced. Such a peer is never silent for the 3 s that would count it as gone, so it seems to keep its roles, and each exchange with it takes a second.
   Pauses of about a second slow the test's swarm sevenfold or more, and pauses of 2.5 s did not.
2. A new connection under a known key is taken for that peer's restart, and replaces the old one.
3. A peer that leaves does not wait until somebody else has its last update.

## Fix

1. Not tried. Judge hosts, owners and deciders by how long they take to answer, and let a peer that keeps noticing its own pauses decline those roles.
2. A link from a new life of a key is not read until the old life has been asked for a sign (`crates/node/src/net/copies.rs`). If none comes, it was a restart.
   If one does, it is passed on to the new life, which leaves and says why if it is the younger. The sign is signed with their own key, so no member can fake it.
3. Tried, and not yet in the tree: a peer that is asked to leave stays for up to 4 s while its newest update has a chunk that no neighbour has announced or acknowledged,
   and that update is under 2 s old or has been asked for since. The test then passed on all 20 seeds. It builds on the resignations of HANG 4, and has not been fuzzed.
   On uplinks of 4 Mbit/s the other got the last state in 20 plays of 20 with it, and in 8 without; on 2 Mbit/s, in 19 with it. It must also keep such a leaver from consenting to be a voter, or a swarm that is being switched off could hand it the votes.

## Tests

1. `two_peers_that_barely_run_cost_ten_others_less_than_four_epochs_in_five`, in `crates/protocol/tests/hostile/known_issues.rs`.
2. `a_second_copy_of_a_folder_does_not_unseat_the_one_that_is_running` and two more in `crates/node/src/net/tests/copies.rs`, and
   `a_copy_of_a_running_peers_folder_leaves_and_says_why`, in `crates/node/tests/node/joining.rs`.
3. `a_trainer_that_leaves_as_it_applies_an_epoch_leaves_that_epoch_to_the_other`, in `crates/lab/tests/known_issues.rs`.

## Cost

2. Two more signals, in version 17 of the wire. After a crash that closed no connection, a restarted peer waits up to 3 s for each peer that still has the old one.

## Attacks

On copies, these held, and have tests beside the others: a restart after a crash that closed no connection, and a true sign of life replayed to another life.
From reading: no wall clock is used, the two lives cannot each find itself the younger, and a copy's resignation does not bind the original.

## What is left

1. A machine that is swapping can slow everybody. Stop its peer.
2. A peer that is silent for 2 to 3 s, because it is paused or its uplink is full, still loses that one connection to its copy. If it loses them all, neither leaves: the copy runs, and the original stays shut out, with a warning that names the cause. Two copies that share no peer do not notice each other.
3. End a training loop on `saved`, as [the guide](../../docs/python.md#what-you-can-rely-on) shows, or take the final model with `swarmstep export`.
