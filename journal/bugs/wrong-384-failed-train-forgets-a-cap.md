# WRONG 384: a `train` that failed early forgot a lowered cap

**Fixed.** The folder gets the limits first of all.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. `--peer` named a host that did not resolve, and the next plain `train` had no caps.

## Cause

The limits were stored only after the run had been looked up. It is the mistake of [WRONG 158](wrong-158-lowered-cap-is-forgotten.md) in another place.

## Fix

A folder that has joined a run gets them as soon as the options are parsed.

## Tests

`test_limits_and_switches_outlast_trains_that_fail_until_they_are_set_again`, in `python/tests/test_volunteers_limits.py`.

## Attacks

An independent test found that a `train` with another volunteer's invitation was refused, and still changed the folder's caps. `join` did so at 07173f4d too. The refusal now comes first (`a_folder_serves_one_volunteer_for_good_whatever_their_invitation`).
