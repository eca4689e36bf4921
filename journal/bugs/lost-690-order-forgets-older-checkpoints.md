# LOST 690: after a rollback by seal, the holders deleted the checkpoints before it

**Fixed.** An order names all the past floors that the log can place, and holders keep those that it cannot.

## How it showed

An independent test of the operator's tools found it. After 52 restarts of the swarm, `rollback --to 40` advised `--seal`. After that rollback no anchor named
epoch 1, `export --epoch 1` failed, and with `--history` full all five disks deleted it within seconds. The script is `outside/bugs/open/lost_690_rollback_by_seal.py`.

## Cause

An order kept its past floors only if the newest anchor's trail had the branch of its floor. The trail forgets after 48 branches, and never has one on which no floor was.
So an order to another history also dropped the floors that the two histories share. Holders keep unnamed checkpoints newest first.
An order older than the trail had no trail of its own either, by which `credit` links seals across a gap.

## Fix

- The draft also asks the handovers, of which there is one for every 32 branches, and the lineage and floor of the state's seal.
- An order to a past floor always has a trail.
- Handovers go back only to the last order or shortcut, so some floors still cannot be placed. To name them could make `export --epoch` give another history's state.
  Instead a holder ranks its saved checkpoints that are older than all named ones as if they were past floors.

## Tests

- `a_rollback_by_seal_to_a_branch_that_the_newest_anchor_has_forgotten_names_the_floors_before_it`, in `crates/protocol/tests/hostile/rollbacks.rs`.
- `saved_checkpoints_that_an_order_cannot_place_are_kept_as_if_it_named_them` and
  `a_rollback_to_a_past_floor_that_is_older_than_the_trail_has_a_trail_of_its_own`, in `crates/protocol/src/storage/tests.rs`.
- `a_checkpoint_outside_the_anchored_history_is_had_by_its_seal_and_can_be_rolled_back_to`, in `crates/protocol/src/client/tests/mod.rs`.

## Cost

After an order to a history that parted long ago, a few checkpoints of the other one may take room in `--history`.
