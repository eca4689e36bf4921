# WRONG 122: a rare class is left out as a faulty machine's work

**Narrowed.** Rare examples count once a few trainers of a group have met some. They do not where few trainers are spread over several groups.

## How it showed

An independent test of the step found it at 31daad28. Fifteen sound trainers fitted a logistic regression in which one row in 1,000 is positive, with default settings.
In 150 epochs 7 to 11 positive rows counted, where 82 were due, and the model found none of that class.

## Cause

A trainer's usual norm covers its last 256 samples. Anything rarer is in under half of those figures, so it is far over their median. What is never learned stays hard.

## Fix

A fault stays with its machine, and hard examples come to every trainer. So each trainer remembers its largest *spike*: a contribution that was far over its epoch's median,
when it was like the others before and within four epochs after. A large contribution counts if three other trainers of the group, or half of all, have had a spike of at least a tenth of its size.
Its own peer must have been like the others within its last three epochs. So a machine that breaks is out by its fourth, and one that starts broken never counts.

| other option | why not |
| --- | --- |
| A usual norm over many thousands of samples | Half of the trainers must each meet a rare row first. The large norms of a run's start would let later faults through |
| Leave a peer out only if it is far over the median twice running | The first faulty gradient would count in every run, and one can ruin a model |
| Compute the rows again, and count them if the result agrees | A stream has no rows to compute again, and a fault can repeat |

With the same fifteen trainers, 70 positive rows counted where 81 were due, in one run. The held-out loss was 0.0033, against 0.0036 in one process.

## Tests

In `crates/protocol/tests/hostile/outliers.rs`, `hard_examples_count_however_rare_they_are_once_other_trainers_have_met_some` failed before.
Two tests beside it keep faulty machines out, both lasting and passing ones.

## Cost

A report is up to ten bytes longer. It is a new form, so a run that began with version 3000 has the fix only after `amend --upgrade`.

In a run that has such spikes, a fault of up to ten times their size counts for up to three epochs in a row. Four machines of one group that each fail now and then vouch for each other.

## What is left

- The first few rare examples are left out, and again after most trainers have restarted, since spikes are not stored.
- A leader knows only its own group's spikes. `hard_examples_count_though_few_trainers_are_spread_over_several_groups` is expected to fail. The groups' tallies could carry them to the round's leader, as they do the median.
