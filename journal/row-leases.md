# Row leases

**The problem.** In [a pass](distinct-rows.md#passes), each peer struck off the rows that it had seen in seals, and a peer that restarted knew none.
Three real trainers that each restarted every twentieth of a pass counted 61% distinct rows, which is about what drawing at random gives. One row counted five times.

## The options

| option | |
| --- | --- |
| Each peer keeps what it has struck off on its disk | Not built. It does nothing for newcomers, nor for what was counted while the peer was away |
| A newcomer fetches every seal of the pass | Not built. That is gigabytes in a large swarm |
| The seal lists the unused stretches, and peers jump to random places in them | Not built. Each restart adds a stretch for good, and a jump can land in what another's loader has drawn |
| One cursor in the seal, from which members get blocks | Not built. Short blocks cost a shard each, and long ones stay with slow members |
| **The seal lists the unused stretches, and who holds each** | Chosen |

## The design

`types/seal/leases.rs` works a seal's leases out from its parent's, its update and its roster. Every peer checks that, and they are not sent to a peer that has the parent.
They are in the seal so that a newcomer needs nothing older, and so that a rollback or a lost branch undoes them.

- Counted ids are struck off. A member that leaves the roster frees its leases, and one that restarts in time keeps them.
- A member with rows for under four epochs gets the longest free lease. With none free, it takes the end of the member that would finish last, so that both finish together.
  Paces are moving means of counted samples, so a member that computes nothing ends up with nothing.
- When nobody has rows to spare, the next pass opens. Members finish their part of the old one first.
- A pass keeps 128 leases and eight for each member, or as many as it had, and gives up the shortest. So gaps cannot make a seal grow with the data set.
- A trainer that has just started leaves the first two epochs' worth of its lease for later, since its last life may have offered those.
- Leases only advise (`training/rows/leased.rs`). A peer that has drawn all of its own goes to a random unused row, and then to any, since no seal comes until somebody has a target's worth.
  A pass also ends once its repeats outnumber its unused rows. That is what ends one with a shard that nobody can read.

## Measured

The figure is the share of distinct rows among the first data set's worth of counted samples.

On real peers, three trainers restarted every ten epochs on 200 targets of rows: 61.3% and 69.3% in two runs before, and 99.3% and 99.1% after.
A real run was also upgraded from version 3002, and later rolled back by 15 epochs. All 848 rows that its history had counted since the upgrade were distinct.

In virtual time, with the real protocol, trainers differ up to tenfold and draw four batches ahead. Each forgets everything about every 15 epochs, and half of those times is away for 20 s. One seed, at staleness 1:

    cargo test -p swarmstep-protocol --test hostile passes:: -- --show-output

| trainers | targets of rows | version 3002 | leases | shards fetched, as a multiple of all | bytes a member in a stored seal, at most |
| --- | --- | --- | --- | --- | --- |
| 3 | 150 | 65.0% | 98.6% | 1.11, now 1.15 | 16 |
| 16 | 150 | 68.6% | 99.2%, and 98.1% in the second pass | 1.23, now 1.18 | 24 |
| 80 | 100 | | 99.0% | 1.20 | 24 |
| 3, and 12 members that compute nothing | 150 | | 98.9% | 1.15 | 9 |
| 5, sixteen batches ahead | 300 | | 99.0% | 1.23 | 58 |
| 4, and a tenth of the rows unreadable | 150 | | 90.0%, and 89.9% in the third | 1.58 | 68 |

With no restarts, 16 trainers use 99.8% where they used 99.1%. They lose 0.03% of their contributions to collisions at most, where they lost 1.4 to 2.5%.
On 16 targets, leases lose 1.1 to 1.6%.

Leaving the start of a lease for later gains little here: the second pass went from 97.8% to 98.1%, other rows moved by up to 0.8 points either way, and up to a tenth more shards are fetched.
We kept it for real runs, where a restart is shorter than an epoch, and the old life's contribution may still count.

**A wrong guess.** We first kept a reserve of six epochs, and let a pace rise half the way to each count. A machine that is in one seal in ten then held rows for dozens of epochs after its pass had ended.
On 60 targets with restarts, as the mean of four seeds:

| reserve, rise, fall, a newcomer's pace | 3 trainers: first pass, second | 16 trainers |
| --- | --- | --- |
| 6, 1/2, 1/16, the mean | 98.7%, 96.2% | 98.6%, 96.9% |
| 6, 1/2, 1/16, a quarter of it | 98.6%, 96.2% | 98.1%, 96.1% |
| 4, 1/2, 1/16, the mean | 98.6%, 97.3% | 98.6%, 97.4% |
| 4, 1/4, 1/8, half | 99.0%, 98.5% | 98.6%, 97.4% |
| 3, 1/4, 1/8, half | 99.3%, 98.6% | 98.7%, 97.6% |

We took 4, 1/4 and half, but kept the fall of 1/16, so that slow machines keep their shards between their seals. Three epochs would be used up by a loader that is two ahead.

## What it does not give

- Passes blur into each other by a few targets. So a data set of under 100 targets has a lower share: with restarts, 93 to 98% on 40 targets and 91 to 97% on 16, as first tuned. One of under 16 has [lanes](distinct-rows.md) and no passes.
- A member that drops out of the roster may get another lease when it is back, and then fetches another shard.
- A run that is upgraded begins a new pass. Data that an amendment adds has [leases of its own](mixtures.md).
