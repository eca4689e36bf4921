# WRONG 122: a rare class is left out as a faulty machine's work

**Narrowed.** With `minimize` and the frameworks, rare examples are proved, and count from the first on. In a `Peer` loop a run's first few are left out.

**What a user can do.** Raise `outlier_factor`.

## How it showed

An independent test of the step found it at 31daad28. Fifteen sound trainers fitted a logistic regression in which one row in 1,000 is positive, with default settings.
In 150 epochs 7 to 11 positive rows counted, where 82 were due, and the model found none of that class.

## Cause

A trainer's usual norm covers its last 256 samples. Anything rarer is in under half of those figures, so it is far over their median. What is never learned stays hard.

## Fix

A fault stays with its machine, and hard examples come to every trainer. So each trainer remembers its largest *spike*: a contribution that was far over its epoch's median,
when it was like the others before and within four epochs after. A large contribution counts if three other trainers, or half of all, have had a spike of at least a tenth of its size.
Its own peer must have been like the others within its last three epochs. So a machine that breaks is out by its fourth, and one that starts broken never counts.

| other option | why not |
| --- | --- |
| A usual norm over many thousands of samples | Half of the trainers must each meet a rare row first. The large norms of a run's start would let later faults through |
| Leave a peer out only if it is far over the median twice running | The first faulty gradient would count in every run, and one can ruin a model |
| Compute the rows again, and count them if the result agrees | A stream has no rows to compute again, and a fault can repeat |

With the same fifteen trainers, 70 positive rows counted where 81 were due, in one run. The held-out loss was 0.0033, against 0.0036 in one process.

Since version 3002 the spikes of [all groups](wrong-300-faulty-majority-in-one-group.md) count, and they outlast a restart. A spike is halved every 500 epochs, or it would excuse faults of its size for good.

## Tests

In `crates/protocol/tests/hostile/outliers.rs`, `hard_examples_count_however_rare_they_are_once_other_trainers_have_met_some` failed before.
Two tests beside it keep faulty machines out, both lasting and passing ones. Two more have several groups, and a blackout.

## Cost

A report is up to ten bytes longer. It is a new form, so a run that began with version 3000 has the fix only after `amend --upgrade`.

In a run that has such spikes, a fault of up to ten times their size counts for up to three epochs in a row. Four machines that each fail now and then vouch for each other.

## Computing again

The table above dismissed that too soon: a stream's batch is still in its trainer's hands, and a fault that repeats shows on rows whose gradient is known.
From version 3004 on a trainer [proves](../proving-gradients.md) a large batch in those two ways, and it then counts. That page has the figures and the cost.
The tests are `a_runs_first_hard_examples_count_if_they_are_proved`, and `python/tests/test_soundness.py`.

## What is left

A `Peer` loop and the built-in job prove nothing, and nor does a loss with noise from another generator than torch's or NumPy's global one. A card that runs ahead of its host tells of its first large batch too late for a proof: a data set's rows are then drawn again, and a stream's are lost.

Without a proof a run's first hard examples are left out, until three trainers have each met one. `a_runs_first_hard_examples_count` is expected to fail.
No rule on norms can mend that: up to that epoch, every report is the same as in a run in which that machine has just broken. Only computing the rows again can tell.
