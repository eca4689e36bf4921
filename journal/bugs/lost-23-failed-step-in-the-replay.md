# LOST 23: one failed read during the journal's replay gave up the backed epochs

**Fixed.** A step of the replay that fails is taken again, and the peer waits for it as for a file that it cannot read.

## How it showed

A tester of the core found it at 0c8a5b6, on real processes. A lone peer was killed at epoch 13, all backed. At its next start one `read` of its stored state failed.
It went on from update 1, called that backed, and later deleted the sound updates. Four voters with one such failure each lost 14. Nothing saved was lost.

## Cause

A state that has been verified stays in its file, so the replay's first step reads it again. [LOST 6](lost-06-failed-read-taken-for-damage.md) had the loading of a file tried again, but a step that
failed was taken for a wrong one, and its update was forgotten.

## Fix

In `crates/protocol/src/storage/resume.rs`, a step that fails is tried again from the stored state, after pauses that double. One that gives a wrong state is tried three times, since the machine may have miscalculated once.

## Tests

`a_step_that_fails_or_goes_wrong_during_the_replay_is_taken_again`, in `crates/protocol/tests/hostile/disks.rs`, failed before. The tester's two cases now hold.

## Attacks

A second tester had reads fail for 70 s, stopped the peer while it waited, and failed states and updates together, on one peer and on four. All 18 runs held.
From reading, failed reads used up the three tries for a wrong step. They are now counted apart.

## Cost

A peer whose step always fails, and that alone has those updates, waits until its user moves their files away.
