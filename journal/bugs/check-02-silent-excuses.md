# CHECK 2: runs passed that had lost saved checkpoints, shut newcomers out or never saved again

**Narrowed.** The checker counts every excuse with its evidence, but still lets a run pass whose only excuse is one of the open bugs.

## How it showed

The review of b89677d found it.
In 2.2% of passing storms a saved checkpoint was not in the final history. In seed 13007664 a sound disk deleted the last copy of
one, and the lab said "Passed". So it did of thirteen live peers that closed 250 epochs and saved none.

## Cause

Any order or fork released the holders from a saved checkpoint, and any saved checkpoint with as many updates counted as newer.
The other excuses were silent, so nobody saw how often they were used.

## Fix

- A sound disk may delete a saved checkpoint only once another is saved that descends from it by the record's parent hashes, or a
  rollback has undone it. A recovery or a fork is no reason.
- Every excuse has a name. `report.json`, the summary and `lab fuzz` say how often each was used, with the evidence of one use.
  [The formats](../../docs/lab-formats.md#what-the-checker-excuses) list them. Those that only an open bug needs are printed with its id.

## Tests

`crates/lab/src/check/tests/excuses.rs`, and `a_sound_disk_deletes_a_saved_checkpoint_only_for_a_saved_descendant_or_after_a_rollback`.
With the protocol of b89677d the new rule finds the deletions in seeds 13007664 and 14048097.

## Cost

`report.json` has one more key.

## Attacks

`cannot_mark` and `copy_just_lost` were let pass as if no system could do better, which the record does not prove. They now carry this bug's id.
With any order releasing the holders again, the test of the new rule fails.

## What is left

A run still passes, with a line that says "known issue", if

- a newcomer stays out because the peers that its invitation names are gone (LATE 1);
- nothing is saved because voters that came back with new keys, or quit amid other faults or with too few left, were not replaced (HANG 4);
- a blackout loses more than one epoch that only absent or harmed disks had;
- a peer whose disk is full or hangs stays behind (`cannot_mark`). It may tell no epoch that it cannot write down. The record does not show whether it warned its user;
- a checkpoint is called saved up to 10 s after one of its three copies was lost (`copy_just_lost`). No leader can know of a loss while the holder's
  word is on its way, but the record does not show when that word was sent, so a leader that could have known passes too.

Neither of the two losses has a fix that keeps the other promises.

- Epochs that only harmed disks had exist on no disk. For absent disks voters now [wait without a limit](lost-19-backed-epochs-given-up.md) if more than one backed epoch is at stake, and a minute for the rest.
- A copy can be lost just after its holder's last word, however many words are asked for. To the leader that is the same as a loss just after the save, and the two holders that are left make it good in the same way.

Nor does any rule demand that epochs close during a storm: [HANG 21](hang-21-hung-mark-stops-the-host.md) stopped a swarm for 148 s in a run that passed.

Such a run's summary ends in "Failed as expected", but it exits with 0. The expected failure is `a_record_fails_if_only_an_open_bug_excuses_it`.
