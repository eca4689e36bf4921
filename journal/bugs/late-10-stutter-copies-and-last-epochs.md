# LATE 10: peers that barely run, copied folders, and trainers that stop together

**Fixed.** Three smaller faults cost time, or left two trainers with different last models.

## How it showed

The review of b89677d found all three.

1. Two peers that ran for a moment in each second slowed the others' epochs thirtyfold (the outside check's `stutter`).
2. Two running copies of one folder kept unseating each other. Nothing was saved for 50 s, and no warning named the cause. After the first fix, a copy that had got
   every connection while the original was paused kept the original out for good.
3. Two trainers on a capped uplink both stopped at epoch 6. The faster left before the other had the update, and they ended with different models, one of them unbacked.

## Cause

1. Such a peer is never silent for the 3 s that would count it as gone, and its card still showed a good uplink. So it went on hosting keys and owning chunks, and each of an epoch's exchanges with it took a second.
2. A new connection under a known key was taken for that peer's restart, and replaced the old one. The first fix kept whichever life had come first, even the younger.
3. A peer that leaves did not wait until somebody else had its last update.

## Fix

1. A peer notices when its ticks are late (`stutter.rs`). Once its pauses exceed its running time by 3 s, its card shows a sixteenth of its uplink, as it does for a choked link, and the roles go to others.
   One or two sleeps do not count, nor do delays under 250 ms.
2. A link from a new life of a key is not read until the old life has been asked for a sign (`crates/node/src/net/copies.rs`). If none comes, it was a restart.
   If one does, it is passed on to the new life, which leaves and says why if it is the younger. The sign is signed with their own key, so no member can fake it.
   If the new link's hello shows the older life, it takes the other's place, and the copy gets the sign when it dials again.
3. A peer that is asked to leave stays, within the 4 s that a voter has to resign, while its newest update has a chunk that no neighbour has announced or acknowledged,
   and that update is under 2 s old or has been asked for since. It does not consent to become a voter meanwhile, or a swarm that is being switched off could hand it the votes.
   A trainer then stores its state, and stays while that is still so, unless 21 s pass in which nobody gets a further chunk. After Ctrl-C or SIGTERM its process ends after 8 s all the same.

## Tests

Each failed before its fix.

1. `two_peers_that_barely_run_cost_ten_others_less_than_four_epochs_in_five`, in `crates/protocol/tests/hostile/stutter.rs`. That swarm closes 42 epochs a minute. With pauses of 0.6 to 2 s it closed 4 to 7, and now closes 21 to 41.
   In the outside check's `stutter`, seeds 1 and 3, epochs keep their half second, but for two or three of 4 to 8 s.
2. `a_second_copy_of_a_folder_does_not_unseat_the_one_that_is_running` and `the_original_takes_the_place_of_a_copy_that_somebody_has_met_first`, in `crates/node/src/net/tests/copies.rs`, and
   `a_copy_of_a_running_peers_folder_leaves_and_says_why`, in `crates/node/tests/node/joining.rs`.
3. `a_trainer_that_leaves_as_it_applies_an_epoch_leaves_that_epoch_to_the_other`, in `crates/lab/tests/last_update.rs`. On uplinks of 4 Mbit/s the other gets the last state in 20 plays of 20, and did in 8.
   The same play on 2 Mbit/s, in `crates/lab/tests/known_issues.rs`, passes since trainers stay longer. It does on 0.5 Mbit/s too. `so_does_the_only_dialable_trainer_though_its_update_takes_a_minute` was an expected failure while a trainer stayed for 25 s at most. On real peers, with an update of 8 MB at 1 or 2 Mbit/s, `close()` stayed for up to 62 s and the other got the last state in four runs of four. In one run of aca1f257 it did not.

The review's Python script for the third was not kept, so `outside/bugs/late_10_trainers_stop_together.py` (at c82c81d5) was written from its description, and run on real processes at b89677d and at 74e1b15.
These are the runs in which the two trainers ended on different models:

| capped at 500 kB/s | an update takes | b89677d | 74e1b15 |
| --- | --- | --- | --- |
| the first peer, as in that script | 2 s | 2 of 4 | 0 of 4 |
| the other | 2 s | 2 of 4 | 0 of 4 |
| both | 2 s | 2 of 12 | 0 of 12 |
| both | 8 s | 1 of 3 | 0 of 3 |

So few runs at 8 s do not show that the rest of the bug is gone: the simulator still has it. The first reproduction of the first fault, `stutter` with seed 3, was rerun too, and held.

## Cost

1. Where every dialable peer stutters, the waits that follow from the uplinks are up to sixteen times as long.
2. Two more signals and a field in the hello, in version 17 of the wire. After a crash that closed no connection, a restarted peer waits up to 3 s for each peer that still has the old one.
3. Such a peer takes up to 4 s longer to leave, and a trainer as long as its last update takes to hand over.

## Attacks

A tester tried all three fixes on real processes, and found nothing. With two of six peers stuttering, the full rate was back after about 20 s. The copy left and the original stayed, in four runs of four.
Capped trainers ended on the same model in six of six.

On copies, these held, and have tests beside the others: a restart after a crash that closed no connection, and a true sign of life replayed to another life.
From reading: no wall clock is used, the two lives cannot each find itself the younger, and a copy's resignation does not bind the original.

## What is left

1. A seal waits for a stuttering peer as for any straggler, so epochs that are no longer than its pauses take up to twice as long. One whose link is over eight times as fast as the others' may keep its roles.
   That was tried in the simulator, with two such peers of eight or twelve on links 20 to 200 times as fast. In 16 plays about as many epochs closed as with ordinary links, and no promise was broken. The longest took 19 s, for 11.
2. Two copies that share no peer do not notice each other.
3. An update still goes with its last holder if that is interrupted or killed. End a training loop on `saved`, as [the guide](../../docs/python.md#what-you-can-rely-on) shows, or take the final model with `swarmstep export`.
