# WRONG 235: `status` counts down to an end that was taken back

**Fixed.** It goes by the halts that will be in force.

## How it showed

A second independent test of the organiser's tools found it. `epochs_left` was 465 where 99,966 were left.

## Cause

Every pending end counted, whatever was signed after it.

## Fix

`Course::planned_end` leaves out those that are withdrawn or replaced.

## Tests

`an_end_that_is_taken_back_is_not_counted_down_to` in crates/cli/src/amend/tests.rs.
