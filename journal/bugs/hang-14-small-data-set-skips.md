# HANG 14: few trainers on the smallest data set skipped again and again

**Narrowed.** A trainer no longer collides with itself, but a few trainers among many helpers can still collide with each other.

## How it showed

Two trainers among eight helpers, on four targets' worth of rows, skipped seven epochs for four that they closed.

## Cause

At staleness 1 a top-up goes back from the next epoch's tag to this one's. `Rows::begin` then forgot which rows it had used, so the
peer drew them again, and spent its six contributions on collisions with itself.

## Fix

`Rows` keeps its work under both open tags.

## Tests

`crates/protocol/tests/hostile/skipping.rs`: `two_trainers_among_eight_helpers_close_epochs_on_the_smallest_data_set`.

## Cost

None.

## Attacks

Eight more swarms, of 1 to 4 trainers among 2 to 20 peers, each closed four epochs at either staleness and skipped none. Two trainers among 16 peers took two to
three times as long as two among 6.

## What is left

Every seat gets a lane of rows, whether it trains or not. If the rows are fewer than target × peers / trainers, a trainer outruns its lane
and goes on into the next, which may be another trainer's. Their contributions collide, and some epochs are skipped, at 40 s each. Epochs
still close, and no row counts twice. Use more rows or a smaller target. The expected failure is
`a_few_trainers_among_thirty_peers_give_no_epoch_up_on_the_smallest_data_set`.
