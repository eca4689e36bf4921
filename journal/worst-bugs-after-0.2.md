# The worst bugs after 0.2

Independent tests of ed69aff3, by models, listed about a hundred bugs. This work took those that lose data or give a wrong answer, two causes of slow catching up, and the checks that let failures through.
Each has [a page](bugs/README.md) with a number from 2000. [The changed tests](changed-tests.md#since-ed69aff3) have their verdicts.

## What new tests found

Three models tested ed69aff3 for an hour each, on real peers, without our notes.

| part | finds | now |
| --- | --- | --- |
| the core | 2. Twelve storms with 199 faults broke no other promise | Both are open: WRONG 2260, and a row of LATE 2263 |
| clients and connectors | 11, of which six were wrong training or a crash | Ten are fixed. The fix of WRONG 2356 was undone, and that of WRONG 2352 covers less than it did |
| the operator's tools | 5 | Two are fixed. The others are in HANG 2102 and LATE 2263 |

Six more models then each tried for half an hour to break a group of fixes.

| fixes | finds | left open |
| --- | --- | --- |
| local steps, and trainers in bursts | 4 | HANG 2156, and such trainers' slow epochs |
| `shard`, `export` and going back through the journal | 8 | WRONG 2262 |
| the first trainer's reference | 6 | WRONG 2406, and the limit LATE 2405 |
| wrapped models and schedules | 5 | WRONG 2356 |
| waiting for voters, and following a branch | 5 | Two cases of LOST 2052 |
| proving gradients, and the second fix of modes | 5 | LATE 2266 |

Most of those 33 were made by the fixes. Nearly all of the worst came from a guess about a user's program or files: which part is a teacher, what a name says of its neighbours, or what a loss does when it is told another epoch.
Each time the mend was to guess less.

## What no independent test has tried

- The sharing of uplinks, the sparing of capped peers, and the leader's own lack (HANG 2000, 2002 and 2265).
- Seals that wait for a sole voter, and sums during the wait for absent voters. Their finders' scripts were played again.
- The last form of `training/modes.py`, and `Objective.schedule_kept`.

400 new storms lost nothing saved, beyond the stated limits. Six failed: [LATE 2268](bugs/late-2268-two-new-storms-miss-the-minute.md) has them.

## What was not run

- Nothing ran on a cluster or a graphics card. The changes to training have met only the stand-in for a card.
- The changes to catching up were measured in the simulator, and on at most 17 real peers on busy cores. Five donors for 200 stragglers still miss their aim.
- `make outside` and `make planted`. The larger models of finality passed after the changes to the votes, but they do not model the five minutes or the choice of a branch.
- Of 2,000 older storms, only the first 1,000 were played again. 14 of those fork. Nine have a sole voter's snapshot and a forced recovery, and five a whole quorum on snapshots. None was mended.

## What is next

1. Work that is lost or wrong: LOST 2052, 19, 27 and 105, and WRONG 2260, 2262, 2356, 2406 and 2154.
2. LATE 2266, which stops programs that ed69aff3 trains.
3. The three checks that [are less strict](changed-tests.md#since-ed69aff3) than they should be.
4. Small runs that stop (HANG 2100 to 2104), and `amend --script` (HANG 2264).
