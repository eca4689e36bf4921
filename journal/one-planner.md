# One planner for an epoch's uploads

## The problem

With 8,192 samples an epoch, lexicon-400m closed 278 epochs an hour where compute allows 960. The median link's upload of 12 s set the timetable, and fibre had the target before that was over.
So cable and DSL began an upload in every epoch that came too late: 44% of the uploaded bytes counted, and 1 to 11% of cable's. Nobody saw it until the lab reported worth and wasted uploads.
In long epochs, filler was most of a peer's traffic. [The protocol](../docs/protocol.md#the-schedule) says what happens now. Every figure here is simulated.

## The options

| option | why not, or what it did |
| --- | --- |
| Each peer takes the finest format that arrives by the forecast | Circular: the forecast waits for what peers plan. Not built |
| Every peer plans alike from the roster and the last seal | It needs no new message. But a seal shows no rate for a peer that sat out or was stopped, so a plan would lock itself in. Not built |
| Upload across the seal, with groups that outlast it | At staleness 1 a peer has two epochs, less the tail and the state's lag, for computing *and* uploading: 9 s when epochs take 7. Cable would send 1 of 16 with 2.5 s of samples, not 1 of 32 with 5 s. That is about 2% more effective samples (worked out). Not built |
| **The round's leader plans, from the members' own measurements** | Built, as one pure function. It replaced the rules for a typical link, which stay only as the window of an epoch that has no plan |

The planner maximises effective samples to some power, over the epoch's length. [The gate](trellis.md) measured a power of 0.75 on small batches, and the usual theory gives 0.5 at the critical batch size.
With 0.75 it chose windows of 8 s at 8,192 and 17 s at 32,768, and closed 292 and 165 an hour. With 0.5 that was 325 and 191. We took 0.5. The optimum is flat, and by 0.75 a longer window would reach a loss somewhat sooner.

## What each change gained

With 200 online, one seed and under 15 epochs, so a difference under 30 an hour at 8,192 is noise. Other changes to the round landed between the rows, so only a row's own pair compares.

| change | without, with |
| --- | --- |
| The planner, and cutting before the seal | 278, 325 an hour. Uploads counted: 44%, 86%. Worth: 0.19, 0.13 |
| Slack in the next epoch's forecast, a mean and not a least lag, and top-ups that begin at once | 325, 375 |
| The step's previews, which are no part of the planner | 375, 433. Worth: 0.16, 0.20 |
| The tail timed from the members' uploads, the encoding's time in the cut, and small top-ups | 329, 372. At 32,768: 201, 215. fast-cards: 183, 209 |
| A peer that the epoch needs never takes itself for late | 322 and 374, 448 and 418, on two seeds |
| A window counts from the epoch's first round | 6.9, 10.4 an hour with a target of 800,000 |
| After a top-up, the next epoch keeps the samples that it has | 154, 197 an hour in a club of eight that loses a member |
| Filler once in two epochs at most, and a new roster leaves nobody out | 609, 193 MB a peer and epoch, with a target of 800,000 and 50 online. That is 4.7 and 1.45 TB a month, with newcomers' states |

Trimming a sum by its effective samples, and waiting a second for the last group, were not timed by themselves. Before them single epochs left out a third of what had been uploaded.

## The result

With `trellis`, on new seeds, for 180 s of churn, before the last row but one above. None broke a promise.

| samples, online | seed | epochs an hour | worth | uploads counted |
| --- | --- | --- | --- | --- |
| 8,192, 200 | 811 | 446 | 0.26 | 98% |
| 8,192, 200 | 812 | 441 | 0.22 | 97% |
| 8,192, 200 | 813 | 382 | 0.22 | 97% |
| 8,192, 200 | 814 | 430 | 0.25 | 98% |
| 8,192, 200 | 815 | 407 | 0.23 | 94% |
| 8,192, 800, for 90 s | 816 | **380** | 0.21 | 89% |
| 32,768, 200 | 818 | 205 | 0.52 | 99% |

Cable has 1.1 to 1.3 times its share of the samples. On seed 819 the uneven swarms reached 76% (club, friends), 79% (thin-links), 87% (fast-cards) and 94% (servers) of what compute allows.

## Wrong guesses

- That the members' uplinks were the limit. Dialable fibre's was: it must pass the step to everybody else. With its own upload first, the others had the state 5 s after the seal.
  Putting the step first for a computed time did not help, and was taken out before it landed.
- That the close plus the head start is when uploads end. A long head start made the tail look like zero, and the planner then bought finer formats with time that it did not have.
- That a planned epoch can be strict about who is late, since fresh forecasts reach everybody. The fastest links stood aside for ten seconds.
- That spare samples are free. Keepers stepped the first groups that had the target, and the preview of that step was void.
- That a cut at the seal needs no slack. When all cut at once, nobody is left to make up for an error, and one top-up caused the next.

## What stands in the way

- **The sums' arithmetic.** Sets are named 2.3 s after the seal, when fibre has encoded, and are gathered 4.9 s later, though uploads end after 3.5. Cable has two thirds of the parts and a sixth of the worth.
  It stops at 60% of its time, so fewer peers with more samples each would shorten the sums at no cost. That needs turns, and was not built.
- **Fibre could cut before the seal too.** Single epochs in which it did took 6 s, but it idled for a fifth of the time or more, which costs more learning than the rate gains.
- **A machine whose batch takes 13 s** cannot reach an epoch of 8 s at staleness 1. It has under a third of its share, and many of its few uploads are late. DSL carries no format in such an epoch.
- **Each new roster repeats the uploads under way.** In one long run, guests were seated just before a close: that epoch took 442 s where compute allows 370, and the run counted 70% of its uploads. Without the planner that seed counts 99%, and closes 9.1 an hour, not 8.5. Played for 1,500 s, before the last change to top-ups, it counted 42% and moved 593 MB a peer and epoch with newcomers' states, which is 3.6 TB a month. We did not trace it.
- **Bytes.** At 32,768 the mean peer moves 148 MB an epoch, with the states of newcomers. The planner spends a link's room on finer formats, and puts no price on traffic.
- **Newcomers share busier uplinks.** In one trial at 8,192, one on cable needed 62 s to catch up.
