# HANG 500: a few easy samples of slow trainers outvote the only quick one

**Narrowed.** A quick trainer that proves its gradients, as `minimize` and the frameworks do, counts. One in a `Peer` loop still waits.

**What a user can do.** Use larger batches.

## How it showed

An independent test of the step found it, at 07173f4d and 31daad28. One example in a hundred was hard, and the others had almost no gradient. One trainer closed an epoch a second.
Two joined that took a second for a sample. No epoch closed in the 70 s that were watched.

## Cause

A trainer's usual norm has its full say from its first contribution on, however few samples that has (`types/norm_memory.rs`). The slow two are the median, so the quick one is left out until one of them has offered a hard example.

## What was tried

Such trainers could be denied a say until they have 256 samples, as [probes](wrong-128-faulty-trainer-after-a-restart.md#attacks) now are. But a quick trainer that was always faulty sends the same messages, and would count meanwhile where today it does not. So we kept the wait.
It is shorter for trainers that have had a probe, since those cut early.

## Fix

From version 3004 on a contribution that is [proved](../proving-gradients.md) is held to no median.

## Tests

`a_few_easy_samples_do_not_outvote_a_quick_trainer_that_proves_its_gradients` shows the fix. For a trainer with no proof, `nor_do_a_few_that_were_in_time`, in `crates/protocol/tests/hostile/outliers.rs`, is expected to fail.

## What to do

Give slow machines larger batches, or let them `join` without training. For such data, begin the run with a higher `outlier_factor`.
