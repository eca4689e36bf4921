# LATE 53: the lab's organiser can order a state that nobody has, and the swarm waits for good

**Fixed.** The fault was in the lab's organiser.

## How it showed

The fuzzer found it, with seed 140001062 at 3841ce3: "waits for state without cause", 307 s after the last churn. It fails in the same way at 0e61a4b.

| seconds after the launch | what happened |
| --- | --- |
| 41.7 to 41.9 | Epoch 9 is saved, and all five holders delete the checkpoint of epoch 7. Four of them are still writing epoch 10 to a slow disk, until 43.2 to 43.4 |
| 43.0 | The organiser orders a rollback to epoch 7. All 67 peers wait for that state |
| 161.0 | It orders a recovery, to the state of epoch 0. All wait for that until the run ends, at 468 |

## Cause

Both orders come from `draw_up` in `crates/lab/src/sim/organiser.rs`, which differs from the commands in two ways.

- It takes a rollback's checkpoint from the files on the simulated disks, though their deletion may be queued behind a slow write. `swarmstep rollback` downloads the checkpoint first, and its holders keep it while it waits.
- If no state in reach is of the last rollback, it names the first state, which a running peer no longer has. `swarmstep recover` takes an older state that is in reach, after a warning and with `--force`.

## Fix

The lab's organiser passes over files that are being deleted. If no state in reach is of the last rollback, it takes a past floor, and failing that an undone state, as the command does.
The checker no longer holds a swarm to a rollback that a forced recovery has overruled in that way.

## Tests

`a_swarm_goes_on_after_a_rollback_to_a_checkpoint_that_was_being_deleted_and_a_recovery`, in `crates/lab/tests/known_issues.rs`, only plays the seed. Changes to the protocol
had already moved that seed's timing, so it is weak evidence. The fix rests on reading the two commands.
