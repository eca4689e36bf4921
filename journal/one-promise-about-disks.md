# One promise about disks

## The problem

`backed` made two claims: that a quorum is on this branch with all that is saved, and that a disk has the epoch before. The second could not be kept. Four open bugs broke it
([LOST 9](bugs/lost-09-musters-forget-the-head.md), [19](bugs/lost-19-backed-epochs-given-up.md), [27](bugs/lost-27-holder-leaves-the-backed-branch.md) and [105](bugs/lost-105-backed-on-a-broken-journal.md)), and each fix had added
code and left a smaller case. It also cost time. After a power-off with one voter away, real peers answered in 67 to 74 s, since they gave the holders of those epochs a minute. Promise 4 allows 60.

## The options for `backed`

| option | |
| --- | --- |
| Make it hold: a quorum journals every update | 0.43 TB a day on each disk at 400M with AdamW, by calculation |
| Call every journalled epoch saved | The swarm would wait for ever in LOST 19, and journals would need the copying, scrubbing and export of checkpoints |
| **Drop the second claim** | Chosen. Epochs can be computed again, and the rule is not to wait for such data |

Users are now told the anchor's *backed* seal, where they were told its *lasting* one, so a slow disk no longer holds `backed` back. The check of a journal's files before each update has gone, and so have the journals of left branches.

The anchor's `synced` and `lasting` stay. They are signed, older peers check them, and the limit of 100 updates counts from the lasting seal: there is no use in waiting for what no disk ever had.
A seal still waits for a holder's sync as for any straggler, since a journal that falls three updates behind is replaced by a whole state. We did not measure a run without that.

## The options for the wait

The minute had two reasons: the holders of backed epochs, and a voter who is away and may know that the disks in reach are snapshots. Only the first has gone.
The minute could also begin again, with each try for the head, each order and each new round, and several rules had been added to cut it short ([LATE 15](bugs/late-15-minute-with-nobody-away.md), [30](bugs/late-30-minute-begins-anew-after-an-order.md), [49](bugs/late-49-silent-wait-after-a-seat.md)).

| option | |
| --- | --- |
| No wait | The first quorum to meet would give up the work of a holder that boots two seconds later, and two snapshots would fork the log though a sound voter was starting. Not built |
| Answer at once on confirmations, and hold only the anchors back for the minute | It keeps the whole minute against snapshots. But nobody is backed within 60 s, which the outside check demands, and small swarms whose steward is away cannot confirm. Not built |
| 20 s from when a voter first has a state | Built first. A machine that boots before its network uses that time up alone, so there was no wait at all when the voters met. Three tests showed it |
| **20 s from when it first meets enough others, once in a life** | Chosen. One of those rules stays, in two lines: a voter does not wait once a quorum has anchored a round that seats it. Without it LATE 30's test failed |

An independent review refused 20 s for absent *voters*: the test of two snapshots among four had kept every saved checkpoint with the sound voter 50 s late, and now only with 10 s.
That wait guards what is saved, so it should take all that promise 4 leaves. A quorum now waits for them until 40 s after each one's start. That overlaps the search and the muster, however long those take.

We also took out the wait while the only dialable peer's disk hangs, and put it back: without it the swarm had not gone on 60 s after a sound peer came, in the first seed tried.

## Results

Six voters lose power, and five are back 10 s later. These are the seconds from their start until the last has answered, in the simulator, for seeds 1 to 20.

| | least | median | most |
| --- | --- | --- | --- |
| c82c81d5 | 69.5 | 70.9 | 71.3 |
| 20 s for all | 29.4 | 31.0 | 31.2 |
| now, with 40 s for voters | 41.7 | 42.0 | 42.0 |

On real peers, one play each took 71.4 s at c82c81d5, 31.2 s with 20 s for all, and 42.0 s now.
With 20 s for all, 9 s went on finding each other, 20 on the wait, and 2 on the anchor. The checker has lost the excuses `blackouts_minute`, `blackout_loss` and `voters_restarted`.

300 new storms (11200000.., without `several-groups`, before the steward was pinned) broke no promise. Six forked their logs by old disks, which the checker excuses. We did not count the forks that the same seeds have with the minute.

One replaced test had a peer that fetched nothing for a minute. We suspected the new rule, and then the donors' quota. The test's cut had dropped chunks without closing their connections, which no driver does, and its longer cut had hidden that.

## What it costs

- A holder that is over 20 s late, or 40 s if it votes, after a power-off no longer saves its epochs from being computed again. That is up to a checkpoint's interval, and at most 100 updates.
- **More old disks than a quorum bears now fork the log if the sound voters are over 30 to 40 s late, where they had a minute.** One snapshot never does, nor does a folder that was restored by copying.
- A journal whose earlier file has been deleted or has rotted is found out only at the next start, or replaced at its next base.
