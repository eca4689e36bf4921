# CHECK 2: runs passed that had lost saved checkpoints, shut newcomers out or never saved again

**Narrowed.** A run that only an open bug excuses fails as expected, and a storm in which an epoch could close and does not fails. The record cannot show whether a leader knew of a lost copy.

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

## Excuses and storms

- Every excuse names its open bug or its proof (`Excuse::ground`). A run that needs a bug's excuse has not passed, and `lab sim`, `run`, `sweep`, `merge` and `fuzz` exit with 3.
  A test that meets such a bug must name it (`Report::passed_but_for`). `a_record_fails_if_only_an_open_bug_excuses_it` was the expected failure.
- `cannot_mark` fails a run as expected, by [LIMIT 570](no-complete-fix.md#limit-570-a-peer-remembers-only-what-its-disk-keeps). The record does not show whether that peer warned its user.
- `check/progress.rs` demands a seal two minutes after untouched peers have offered the target, or later on thin links. Its test is `a_storm_fails_if_an_epoch_could_close_and_does_not`.

## What is left

- A checkpoint may be called saved up to 10 s after one of its three copies was lost (`copy_just_lost`). No leader can know of a loss while the holder's word is on its way.
  But the record does not show when that word was sent, so such a run is neither blamed nor cleared. The expected failure is `the_record_shows_whether_a_leader_could_have_known_of_a_lost_copy`.
- The rule for storms misses a stall in which the target is never offered, or in which faults keep touching the trainers.
- `epoch_forgotten` lets a run pass, though a design that told only what a quorum remembers would not need it. `given_up_by_recovery` does so even if the order could have kept more.
- The tests of fixed fuzz seeds accept seeds that fail as expected, but [no more of them than before](check-2107-stalls-passed.md).
