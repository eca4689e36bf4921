# WRONG 300: faulty trainers count if they are most of one group

**Fixed.** From version 3002 on, all groups go by the median of all trainers.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
Of 50 peers five trained, and two of those gave gradients 1,000 times too large. They shared a group with one sound trainer, and counted in every epoch. Updates were 600 times too large.

## Cause

A group with most of the trainers goes by its own median, and the swarm's is a median of the groups' medians, which just over a quarter of the trainers can set (`types/norms.rs`).

## Fix

Each group's leader sends its members' norms to the round's leader, which answers with one standard for all (`types/census.rs`). The trainers of a group that has yet to report
[are taken to be sound](wrong-128-faulty-trainer-after-a-restart.md) for ten seconds.

## Tests

`a_faulty_minority_is_left_out_however_it_is_spread_over_the_groups`, in `crates/protocol/tests/hostile/outliers.rs`, tries every pair of five trainers.

## Cost

In a swarm of several groups, the round's leader receives about 20 bytes for each trainer whenever a group's norms have changed.
