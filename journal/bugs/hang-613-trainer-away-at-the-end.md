# HANG 613: a trainer that is away at the run's end waits for voters who have left

**Open.** Nothing is lost, and `amend --close` lets it go.

**What a user can do.** Have loops call `stay()`, or close the run.

## How it showed

A review of [the amendments](../amendments.md) found it by reading, and a test among simulated peers shows it. One of five peers sleeps through the end. Three others are loops that leave without `stay()`.
If the run has no steward, the sleeper is not told that it has ended, though the fifth peer knows. Beside a steward it is.

## Cause

A loop is told of the end only once a quorum has confirmed it, since the run [may have been resumed](wrong-295-end-is-told-after-a-resume.md).

## Tests

`so_is_one_in_a_run_with_no_steward`, in `crates/protocol/tests/hostile/amendments.rs`, is expected to fail.

## What is left

No fix was built. To the two who are left, voters that have gone look like voters that were resumed behind a cut. The leavers would have to hand their votes over first, as in [HANG 4](hang-04-voters-leave-in-a-long-epoch.md).
