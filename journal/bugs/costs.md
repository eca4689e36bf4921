# What the fixes have cost in all

Each bug's page has its own cost. These are the rates, in epochs an hour, from one run each of `swarmstep lab sim scenarios/NAME.toml`.
No run broke a promise. [Real processes](#on-real-processes) are below.

| scenario | b89677d | 986dcec |
| --- | --- | --- |
| open-lexicon | 177.0 | 177.8 |
| stampede | 280.8 | 279.9 |
| death-mid-round | 261.9 | 262.0 |
| partition-heal | 163.5 | 163.8 |
| village | 181.1 | 182.9 |

With thin uplinks, cable-town went from 72.8 to 69.6 over the fixes to rounds alone.

The fixes of WRONG 5 and 6, HOLE 3, HANG 2 and HANG 8 came later. At 3b1b7d4, which has them, village makes 182.5 and death-mid-round 249.0, again in one run each.
The fall in the second was not traced. With HANG 8's fix alone, open-lexicon made 175.7. The largest cost is not a rate: without a quorum,
[no peer that starts can train](wrong-06-answers-before-catching-up.md).

With the fixes of LOST 15 to 19, LATE 3 and LATE 14 too, village makes 181.9 and death-mid-round 261.8, in one run each. Those fixes add a wait: a swarm whose holders all stay away after a blackout
[stops until one is back, or `recover`](lost-19-backed-epochs-given-up.md).

At 929f8dd, with the fixes up to LOST 26 and LATE 46, village makes 182.5 and death-mid-round 255.8, in one run each.

At 88a36c4 open-lexicon makes 171.4 in the simulator, against 177.0 at b89677d, in one run. Its median epoch takes 20.4 s, and one took 32.1 s. The fall was not traced.

## On real processes

One run each of `swarmstep lab run scenarios/NAME.toml`, the two commits in turn on an otherwise idle machine of 32 cores. No run broke a promise. In stampede, five-donors and the older run of death-mid-round the machine set the pace.

| scenario | peers | later commit | epochs an hour: b89677d, later | median time to catch up, s: b89677d, later |
| --- | --- | --- | --- | --- |
| village | 200 | 0e61a4b | 181.1, 181.2 | 2.6, 11.0 |
| stampede | 1,000 | 0e61a4b | 280.9, 280.3 | 3.3, 16.8 |
| five-donors | 205 | 0e61a4b | 231.1, 231.4 | 7.6, 7.5 |
| village | 200 | db6553c | 181.0, 181.4 | 2.7, 11.0 |
| stampede | 1,000 | db6553c | 280.0, 281.2 | 3.1, 16.8 |
| death-mid-round | 128 | db6553c | 258.7, 234.1 | 2.3, 9.4 |

So three of the rates have held, and a peer's first answer mostly comes 7 to 14 s later, since it now [waits until it is backed](wrong-06-answers-before-catching-up.md).

**Death-mid-round got worse, and that has not been traced.** Its median epoch is unchanged, but one took 46.7 s, against 18.9 s at most before. One peer peaked at 2,875 MB, against 512 MB, and the median peer at 417 MB, against 290.

## Formats

A folder that has taken an order is [in format 4](lost-28-older-program-erases-an-order.md), which older programs refuse. The wire version is 18. Seals, anchors, vote files and the charter's file have changed, so **a run of b89677d or cc74701 cannot be carried on**: its folders are
refused untouched. Export its model with the old version, and begin a new run from that.

## Fuzzing

| seeds | options | commits | failed |
| --- | --- | --- | --- |
| 20000000..20005000 | `--add empty-folders,old-disks` | 1,000 at ec55e38, 2,500 at 089e2c2, 1,500 at 9f2ad9a | 1, by [WRONG 6](wrong-06-answers-before-catching-up.md). In 33,629 saves no sound disk deleted a saved checkpoint too soon |
| 50000000..50002000 | | 986dcec | 0 |
| 100000000..100007600 | in runs of 400, every third with all five kinds of disk fault | from 6e6d27b to af60f9c | 6: five were late or named no wait, and one was a false alarm of the checker ([the seeds](../fuzzing.md)) |
| 110000000..110002400 | | 0e61a4b | 4: two were late, and two were false alarms of the checker |
| 120000000..120008000 | in runs of 400, every third with all five kinds | from 0e61a4b to db6553c | 3, all by [HANG 37](hang-37-wiped-servers-keep-the-guard-up.md), before its fix |
| 130000000..130002000 | | 88a36c4 | 0 |
| 140000000..140002000 | | 3841ce3 | 3, all against promise 4 ([the seeds](../fuzzing.md)) |
| 150000000..150001500 | the last 500 with all five kinds | 18c0948 | 0 |
| 160000000..160004000 | in runs of 500, every third with all five kinds | 2d15504 | 3, all against promise 4, and [not traced](late-54-three-untraced-waits.md) |
| 220000000..220001000 | | 55367f7 | 0 |

Many seeds pass only by an excuse that names an open bug ([CHECK 2](check-02-silent-excuses.md)): WRONG 6 excused 350 of the 5,000, and HANG 4 115.
