# HANG 389: a paused trainer stayed past `--until-epoch`

**Fixed.** It leaves.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. With `--until-epoch 10`, a trainer outside its `--hours` was still moving data at epoch 66.

## Cause

A pause looked only at the end of the run.

## Fix

It looks at the peer's epoch too.

## Tests

`test_a_paused_trainer_leaves_at_its_last_epoch`, in `python/tests/test_volunteers_limits.py`.
