# CHECK 9: the checker passed backed updates that restarted voters lost in no blackout

**Narrowed.** Such a run is now reported as excused by this bug. It still does not fail.

## How it showed

The reviewer of [CHECK 8](check-08-old-lock-finished-after-a-restart.md) found it, with records written by hand. Three updates are told as backed, and a sound disk has them. All peers fall asleep, are killed, start again, and go on without those updates.
That breaks promise 8b, and the checker said nothing. No run is known in which the peers do this.

## Cause

`crates/lab/src/check/backing.rs` lets a backed update go if the voters that had it were stopped, and leaves the rest to `blackouts.rs`. But that judges only what follows the stop of the last awake peer that has a state.
So neither judged a loss after peers were killed in their sleep, or after the voters restarted while some other peer ran, as in [LOST 19](lost-19-backed-epochs-given-up.md).

## Fix

Each backed update that is lost so is counted under the excuse `voters_restarted`.

## Tests

`backed_updates_that_restarted_voters_give_up_in_no_blackout_are_not_lost_in_silence`, in `crates/lab/src/check/tests/history.rs`, failed before.

## Cost

One more excuse. The peers and the simulator are unchanged.

## What is left

The checker does not work out whether a sound disk had those updates, so it cannot tell a new loss from what is left of LOST 19. The expected failure is `a_record_fails_if_restarted_voters_give_up_backed_updates_that_a_sound_disk_had`.
Trace any run that is excused by `voters_restarted`.
