# WRONG 300: faulty trainers count if they are most of one group

**Open.** No fix has been tried.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
Of 50 peers five trained, and two of those gave gradients 1,000 times too large. They shared a group with one sound trainer, and counted in every epoch. Updates were 600 times too large.

## Cause

A group with most of the trainers goes by its own median, and the swarm's is a median of the groups' medians, which just over a quarter of the trainers can set (`types/norms.rs`).

## Tests

[Its script](../../outside/bugs/open/wrong_300_two_faulty_of_five_count_in_a_swarm_of_two_groups.py) is expected to fail.

## What is left

Have the groups' tallies carry their trainers' norms, so that all go by the true median. That would end WRONG 122 too.
