# WRONG 691: `train` put back a monthly cap that `join` had lifted

**Fixed.** The folder notes that the cap was lifted.

## How it showed

An independent test of the operator's tools suspected it from the code. After `train --max-monthly 1GB`, and then `join --max-monthly none` or `Peer(max_monthly_bytes=0)`, a plain `train` had the cap again.

## Cause

`train` keeps the agreed cap beside the consent, for a folder that has lost `caps.json`. A lifted cap looked the same as a lost one.

## Fix

`caps.json` has 0 for a cap that has been lifted.

## Tests

`test_a_cap_that_is_lifted_outside_train_does_not_come_back`, in `python/tests/test_volunteers_limits.py`.

## Cost

None.
