# WRONG 450: a faulty machine counts if it is alone, or its gradients are not far too large

**Narrowed.** Gradients that stay zero or tiny beside sound ones are left out, from version 3002 on. A machine whose lasting fault shows in its own test leaves itself out, even if it trains alone. Until that test, and in a `Peer` loop, a small fault counts.

**What a user can do.** Watch the loss, and use `rollback`.

## How it showed

It was known since [the rule on outliers](../faulty-gradients.md) was built. A quick trainer whose gradients were zero filled most of each epoch.

## Cause

The rule looked only for norms far over the median.

## Fix

Each trainer reports between what bounds its usual norm has been, over its last eight stretches of samples. A stretch is 256 samples, or two trainers' shares of an epoch if that is more.
A trainer is left out while its upper bound is under a hundredth of the median lower bound. One sound gradient lets it in again.

A single small contribution proves nothing, since a sparse loss gives every trainer zeros. There the others' lower bounds are zero too, and nobody is left out.

## Tests

In `crates/protocol/tests/hostile/outliers.rs`: `gradients_that_stay_zero_or_tiny_beside_sound_ones_are_left_out_until_they_are_sound_again`, and `zeros_count_where_every_trainers_gradients_are_often_zero` for honest runs.

## The machine's own test

A trainer [tests its machine](../proving-gradients.md) at its start and now and then. One that gives twice or half the gradient on known rows, or multiplies two known matrices wrongly, warns and hands in nothing until it passes again.
The built-in job has only the matrices. `python/tests/test_soundness.py` has the tests, in `bfloat16` too.

What such a machine hands in between the fault's start and the next test counts: `test_a_small_fault_is_left_out_before_the_machines_next_test` is expected to fail. So does a small fault that passes between two tests,
and one that changes the loss too and spares the matrices, since a loop that has changed its loss looks the same. The rest of this page is about those cases and `Peer` loops.

## Cost, and what is left

A volunteer whose own data is that much easier than the others' is left out too: see [WRONG 451](wrong-451-own-data-looks-faulty.md).

In each of these cases a sound run would send the very same messages, so no peer can tell. `a_fault_of_five_times_the_others_gradients_is_left_out` and `and_do_so_with_their_first_few_samples` are expected to fail.

| the fault that counts | the sound run that looks the same |
| --- | --- |
| The machine trains alone | Its data gives those gradients |
| Its gradients are between a hundredth of the others' and ten times | Its own data is easier or harder |
| They have been zero or tiny for under eight stretches | It has drawn only easy rows so far |
| It was always faulty, and is so quick that the sound ones' batches all miss their epochs. They have computed under 256 samples each | They have drawn only easy rows so far |
| It was the run's first trainer, and one sound one has joined | It is the newcomer that is faulty. The warning then names the wrong one of the two |
