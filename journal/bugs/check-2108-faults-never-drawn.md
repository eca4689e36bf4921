# CHECK 2108: the fuzzer left out four kinds of fault, and passed trainers that never count

**Fixed.** Seeds draw them, and a storm fails if a trainer that has the time does not count.

## How it showed

A review of the round's changes, by a model, found that hung disks, broken pairs, caps and few trusted peers had a weight of 0, since some seeds failed with them.
It also played a stranger whose batches were all dropped, and the lab passed that run.

## Fix

- Of the seeds, 8% have hung disks, 8% broken pairs and 15% caps. A quarter of the open runs may have few trusted peers.
- `fuzz/counting.rs` fails a storm if a trainer counts in none of the last ten epochs that it had the time for. Those last twice as long as its batch, its upload and three round trips. That found [LATE 2111](late-2111-the-same-trainer-is-always-late.md).

Of seeds 0..800, five then left a trainer out, and 687 met [LATE 1660](late-1660-strangers-wait-for-the-trusted.md) with few trusted peers. None failed by hung disks, broken pairs or caps.

**Wrong guesses.** The first rule left out round trips, and blamed a peer half a second away in epochs of 2.7 s. It blamed one behind a one-way cut. And it blamed any ten misses in a row, though the peer counted again in the next epoch.

## Test

`a_trainer_that_has_the_time_and_never_counts_fails_and_a_slow_one_does_not`, in `crates/lab/src/fuzz/tests.rs`.

## Cost

The fixed storms are as many as before. Those with hung disks or broken pairs last up to 200 simulated seconds longer.

`lab sim` and `lab run` do not apply the rule, since a record does not say how long a batch takes.
