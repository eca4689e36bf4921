# LATE 1762: during a cut, the larger side can take minutes for an epoch

**Open.** It ends when the cut does, and nothing is lost.

## How it showed

The fuzzer found it, in a run of version 3000 with 61 peers. Most had just lost their folders when a tenth were cut off. The other 55 then took 143 and 138 s for two epochs, where 6 s is usual, and only 8 to 15 of them counted.

At 4bbcaec5 and 4c69c8ec the same case has epochs of 24 to 29 s, with as few contributors, and passes. It takes another course from its second epoch on, so we do not know whether a later change made it worse.

## Cause

Not traced.

## Test

`the_larger_side_of_a_cut_keeps_its_pace_after_many_folders_were_emptied`, in `crates/lab/tests/known_issues.rs`, is expected to fail.
