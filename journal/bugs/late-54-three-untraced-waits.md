# LATE 54: waits that last some seconds beyond their cause

**Narrowed** to disks that are full or hang, and to a club's mornings. The second cause, and the minute in 160002956, went with that minute ([one-promise-about-disks](../one-promise-about-disks.md)). All end by themselves.

## How it showed

The fuzzer found the first three among seeds 160000000..160004000, and we read their records at 5a969e5. The two longest seeds are from 31daad28. Each breaks promise 4.

| seed | added | the checker said | what the record shows |
| --- | --- | --- | --- |
| 160001220 | all five kinds of disk fault | waits for quorum without cause | A disk got room 0.1 s before a roster was made. Peers said `quorum` until the next, 3 s later, and then answered |
| 160002956 | the same | waits for voters without cause | A hung disk came back full, and the minute began. When that was over there was no quorum, but peers said `voters` for 2 s more. They answered 1.1 s after the disk had room |
| 160003809 | none | waits for newer_state without cause | Voters woke, and made one more anchor on the head of before their sleep. The swarm went on along another branch, and answered 62.9 s after their waking |
| 7000100049 | `--one-state` | the same | Likewise, after a cut healed. The swarm trained meanwhile, and the one restarted peer answered after 63.9 s |
| 420001189 | none | waits for newer_state without cause | At ca94f4d7. Voters anchored the old head again just after the last churn, and a restarted peer still waited 68.2 s after that churn |
| 1500000100080 | all five | waits for votes without cause | Eleven hung disks came back at once. The next anchor took 21 s, where the checker allows such a disk 10. We did not trace the voters' 17 s of that |

## Cause

- A round at rest goes by its roster, which is made anew every 3 s at most. And a voter learns that its disk is full only when it first votes.
- The minute for a branch that lacks the anchored head runs from that anchor, which can come just after the last churn.

## Tests

**No test reproduces it.** Any change to the protocol moves a seed.

## What is left

The first cause.

Seed 435001, with `--add full-disks,hung-disks,failed-reads`, waits for a seat at 5fe3615d and at aca1f257. That has not been traced either.

## In a club

A month of [five friends with no first peer](../clubs.md#why-the-checker-failed-them) has five late mornings, on sound disks. We read their records, and traced none.

- Twice an undialable voter took 165 s to catch up, where a dialable one beside it took 6 and 26 s, and the others waited for its vote. It may have asked for the missed seals only where it had heard of the tip, from a peer that still lacked them, and so downloaded the state.
- Once the 20 s for absent voters began only after a voter had caught up for 42 s.
- One peer needed 93 s to catch up, and one was still downloading from DSL after 700 s.
