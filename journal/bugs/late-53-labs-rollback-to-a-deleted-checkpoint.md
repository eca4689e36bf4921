# LATE 53: the lab's organiser can order a state that nobody has, and the swarm waits for good

**Open.** The fault seems to be in the lab's organiser. We did not try the case with the real commands.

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

None was tried. The lab's organiser should pass over files that are being deleted, and name only a state that somebody has.

## Tests

`a_swarm_goes_on_after_a_rollback_to_a_checkpoint_that_was_being_deleted_and_a_recovery`, in `crates/lab/tests/known_issues.rs`, is expected to fail.
It only plays the seed, so a change to the protocol may make it pass by chance.

## What is left

All of it. A real swarm whose rollback's checkpoint is gone also waits, until it is [rolled back to another](../../docs/organiser.md).
