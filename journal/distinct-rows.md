# Distinct rows

**The problem.** Sample ids came from an endless range for each peer, which says nothing of a real data set's rows. A
DataLoader's workers draw rows several batches before the loop computes on them, so a row cannot depend on its epoch.

**The design** (`crates/protocol/src/rows`). An id is a position in one shuffle of the rows, keyed by the run, and the
trainer reports the ids that it used. The seal's check that ids are disjoint then *is* the check that rows are distinct,
and a collision can cost a contribution but never give a wrong update. To make collisions rare, the round's roster cuts
the ring of ids into equal lanes, and each peer walks round its own. A peer that used more than three quarters of a
lane in the last epoch gets a wider one. The ring turns every 32 epochs, so no row stays with a slow peer or one without
a trainer.
A peer that has used up its lane waits for the others, and crosses into theirs only if they do not close the epoch. It then begins each
contribution at a random place ([HANG 14](bugs/hang-14-small-data-set-skips.md)).

**Measured** in virtual time with the real protocol: 16 peers that differ tenfold in speed, each four batches ahead, one
frozen for 20 s after every ten epochs; 160 epochs of 256 samples; one seed. Each cell is the share of contributions
lost to a collision and the time taken, at staleness 0 and then 1.

    cargo test -p swarmstep-protocol --test hostile come_and_go -- --nocapture

| rows, in epochs' worth | no lanes: a random start | lanes; strays left out (7872517) | lanes (f9f4d1c) |
| --- | --- | --- | --- |
| 4 | 20%, 770 s; 21%, 640 s | 0%, 683 s; 0.3%, 635 s | 3.5%, 595 s; 5.0%, 535 s |
| 16 | 8.6%, 624 s; 4.3%, 534 s | 0%, 603 s; 0.1%, 541 s | 0.5%, 575 s; 0.3%, 511 s |
| 64 | 0.4%, 573 s; 0.2%, 512 s | 0.1%, 572 s; 0.2%, 507 s | the same |

All three were run on the round as it was at c85afe6. On the round of f9f4d1c, which aims less far over the target, the
smallest set lost 4.6% and 6.9%. Every row of the two smaller sets was used.

**A wrong guess.** A *stray* is a batch that was drawn before its lane moved. Leaving strays out on small data sets
prevents nearly every collision, and was slower than suffering them. The test's bound on lost contributions was raised
from 5% to 10% when that design was taken out, which hid the next fault. It is 5% again.

**Lanes that flickered.** A lane used to widen once half of it was used. On the smallest set the fast peers use about
half, and one width that changes moves every lane. Over four seeds, with staleness 0 and then 1:

| | contributions lost | time |
| --- | --- | --- |
| widen at half | 3.7 to 4.5%; 7.6 to 8.9% | 615 to 617 s; 549 to 554 s |
| and leave strays out | 0%; 0.2 to 0.5% | 700 to 714 s; 628 to 637 s |
| widen at three quarters (chosen) | 2.3 to 2.7%; 2.2 to 2.8% | 599 to 606 s; 515 to 520 s |

A data set whose fast peers use about three quarters of a lane should flicker in the same way. That was not measured.

**A stall that this found.** The round had never seen two peers offer the same sample, and with two such peers it closed
no epoch at all. A group's host refused the second contribution, and then forecast that peer as one that had yet to
offer, so nobody was asked to top up. `tests/hostile/collisions.rs` now has overlaps within a group and across groups.

**What it does not give.** Passes without replacement: lanes shift with the roster, so across epochs a row's turns are
uneven. A data set must have four times the target in rows, which leaves a lane room for a peer twice as fast as the
mean; smaller ones were not tried.

## Passes

This is how runs below version 3003 go through a pass. Later ones have [leases](row-leases.md).

With lanes, three trainers of uneven speed that counted as many samples as there are rows used 82% of them. So a data set of 100 targets or more has no lanes (`rows/pass.rs`).

| option | |
| --- | --- |
| Seals say which rows have been used | Not built. It would serve newcomers too, but changes a stored form |
| A window that moves by one target an epoch | Not built. An epoch is up to a tenth over its target, so as many rows would repeat |
| Keep lanes, and prefer their unused rows | Not built. A fast peer runs out while a slow one's lane is hardly begun |
| **Each peer strikes off what it sees in seals, walks on until it meets used rows, and then jumps to a random unused one** | Nothing is agreed or sent. A peer also stays in its shard when the roster changes |

A peer computes its own uncounted batches again, four times at most. A pass ends when two targets or 0.5% of the rows are left.

The three real trainers now use 98.1, 98.3 and 98.5% in three runs. In virtual time, with 16 peers that differ tenfold, each four batches ahead, on 150 targets of rows, and one seed:

| staleness | rows used by the first pass | by the second | contributions lost to collisions |
| --- | --- | --- | --- |
| 0 | 99.1% | 97.9% | 1.4% |
| 1 | 99.1% | 98.0% | 2.5% |

**The price** is those collisions, where lanes lost 0.1 to 0.2% on 64 targets. They should come mostly at a pass's end, and so fall in proportion as the data set grows. That was not measured.
**A peer that joins or restarts knows no earlier seal,** and repeats rows by chance. Where most volunteers stay for much less than a pass, little is gained.
