# CHECK 9: the checker passed backed updates that restarted voters lost in no blackout

**Fixed.** Such a run fails, unless the voters have waited their minute or none of their disks had the updates.

## How it showed

The reviewer of [CHECK 8](check-08-old-lock-finished-after-a-restart.md) found it, with records written by hand. Three updates are told as backed, and a sound disk has them. All peers fall asleep, are killed, start again, and go on without those updates.
That breaks promise 8b, and the checker said nothing. No run is known in which the peers do this.

## Cause

`crates/lab/src/check/backing.rs` lets a backed update go if the voters that had it were stopped, and leaves the rest to `blackouts.rs`. But that judges only what follows the stop of the last awake peer that has a state.
So neither judged a loss after peers were killed in their sleep, or after the voters restarted while some other peer ran, as in [LOST 19](lost-19-backed-epochs-given-up.md).

## Fix

Such a loss is a violation if a voter's sound disk had the update and the voters left it within a minute of their stop, or if they fell back by over 100 updates.
Otherwise it is what the documents allow, and is counted under the excuse `voters_restarted`.

## Tests

`a_record_fails_if_restarted_voters_give_up_backed_updates_that_a_sound_disk_had` was the expected failure, and passes. The two tests before it in `crates/lab/src/check/tests/history.rs` try the minute and the 100 updates.

## Cost

One more excuse. The peers and the simulator are unchanged.
