# LATE 2111: the same trainer can miss every epoch

**Open.** Its work is wasted, while others of its kind count. The updates are right.

## How it showed

The fuzzer found it in about one storm in 150, once it [looked for trainers that never count](check-2108-faults-never-drawn.md). All three stored cases have staleness 0.

| case | what the record shows |
| --- | --- |
| 118 | One of five alike, behind one thin server, offers 12 samples 2 s before each seal. Only three peers count, epoch after epoch |
| 322 | It gets each update 7 s into an epoch of 9, and so offers nothing |
| 410 | A batch takes it 2.6 s. It cuts under a second before each seal, and misses ten in a row |

## Cause

Not traced. In each, the epochs repeat to the tenth of a second, so a peer that is last once is last every time. Nothing gives it an earlier turn after a miss.

## Fix

None has been tried.

## Test

`every_trainer_that_has_the_time_counts_now_and_then`, in `crates/lab/tests/known_issues.rs`, is an expected failure. The fixed storms count such seeds as `left_out`, and a rise fails them.
