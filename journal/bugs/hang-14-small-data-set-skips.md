# HANG 14: few trainers on the smallest data set skipped again and again

**Narrowed.** A few trainers among many helpers still give up about one first epoch in a hundred on the smallest data set.

**What a user can do.** Use more rows.

## How it showed

The review of b89677d found it.
Two trainers among eight helpers, on four targets' worth of rows, skipped seven epochs for four that they closed.

## Cause

At staleness 1 a top-up goes back from the next epoch's tag to this one's. `Rows::begin` then forgot which rows it had used, so the
peer drew them again, and spent its six contributions on collisions with itself.

Trainers also collided with each other. Every seat gets a lane of rows, and with no last seal the lanes are equal, whether their peers train or not. A trainer that outran
its lane walked on behind its neighbour, and lost every contribution to it. Each top-up aimed only at what was still lacking, so the six ran out just short of the target.

## Fix

`Rows` keeps its work under both open tags. Outside its lane a peer begins each contribution at a random place. In a run with `rows`, its last three contributions
to an epoch are each at least as large as the mean of those before.

| 2 to 6 trainers, on four targets' worth of rows | first epochs skipped |
| --- | --- |
| among 30 peers, before | 166 of 1,600 |
| with random places | 20 of 1,600 |
| and with larger top-ups | 0 of 1,600 |
| the same among 100 peers | 0 of 240 |
| among 30, of unequal speeds and drawing four batches ahead | 7 of 800 |

## Tests

`crates/protocol/tests/hostile/skipping.rs`: `two_trainers_among_eight_helpers_close_epochs_on_the_smallest_data_set`,
`a_few_trainers_among_thirty_peers_give_no_epoch_up_on_the_smallest_data_set` and `neighbours_that_outrun_their_lanes_do_not_run_out_of_contributions`.

## Cost

An epoch in which every trainer has already cut three contributions can be up to a third longer and larger than it need be. The simulator's runs have no `rows`, so the fuzzer does not try that rule.

## Attacks

Eight more swarms, of 1 to 4 trainers among 2 to 20 peers, each closed four epochs at either staleness and skipped none. Two trainers among 16 peers took two to
three times as long as two among 6.

With the larger top-ups, one to four trainers up to 450 times apart in speed, with batches of 1 to 500 rows, one of whom left out a hundred batches at a time, closed ten epochs with no skip:
among 4 and 12 peers, at both stalenesses.

## What is left

With bad luck too many of the random places overlap, and the epoch is skipped after 40 s. The next has new luck, and no row counts twice. Use more rows or a smaller
target. The expected failure is `neighbours_give_no_epoch_up_wherever_they_jump`.

Nothing that a peer does by itself can rule this out: any seat may have to supply the whole target, so their rows must overlap. It would take hosts that tell members which
rows are taken. Lanes only for peers that say that they train would change the seal's format, and would not help where most trainers are slow. Neither was tried.
