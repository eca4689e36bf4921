# Earlier verdicts on the promises

The ids are those of [the list of promises](../outside/promises.md), which has today's verdicts. [The check from outside](independent-check.md) describes the runs.
At b89677d, *records* gives the number of runs, of 220, that bore a promise out, or else the cases that broke it. *Also broken by* gives the bugs that scripts, Rust tests and the simulator showed.
*After the fixes* speaks of 42 runs at 2873105 and f4043c6.

Some rows that are "not checked" below were tried without the rig at b89677d. Apart from the bugs named, these held: D14 with clocks up to 400 days apart (11 runs),
D26's `--offline` and `--force`, D29 (3), D31 (10), D36's caps and `--history`, D38 (10), D41 with damaged logs, D46's `GradScaler`, and D50's `sign`.

## The brief, and the owner's rules

| id | records at b89677d | also broken by | records after the fixes | records at 0e61a4b |
| --- | --- | --- | --- | --- |
| B1 | BROKEN: named-peer-gone (LATE 1), first-peer-wiped (HANG 6) | | BROKEN: HANG 6, LATE 1 | held: first-peer-wiped, named-peer-gone |
| B2 | BROKEN: early-quitter, half-leave (HANG 4) | HANG 1, HANG 5, HANG 8, LATE 10 | BROKEN: HANG 4 | BROKEN: early-quitter (HANG 4) |
| B3 | not checked: 70 peers and 545 MB at most | HANG 2, HANG 8, LATE 5, LOST 14 | not checked | not checked |
| B4 | held, 5, at three groups only | HANG 8 | not checked | not checked |
| B5 | held, 220, for the mean; no stall in a calm | HANG 2, HANG 3 | held | held |
| B6 | held, 5, at 30 stragglers | LATE 4 | not checked | held, at 30 stragglers; the case failed on CHECK 10 |
| B7 | BROKEN: old-disk-behind-a-cut (WRONG 6), LOST 7; held with own disks | | BROKEN: WRONG 6; held with own disks | held, with old and empty disks too |
| B8 | held, 220 | | held | held |
| B9 | held, 220 | WRONG 1, WRONG 3 | held | held |
| B10 | held, 220 | WRONG 1, WRONG 7 | held | held |
| B11 | held, 220 | WRONG 11 | held | held |
| B12 | not checked: a client cannot tell it from a late one | | not checked | not checked |
| B13 | BROKEN: one-bad-pair (LATE 3), HANG 6, HANG 7 | HANG 15, HANG 16, LATE 2, LATE 4, LATE 5, LATE 9 | BROKEN: HANG 6, LATE 1, LATE 3, LIMIT 11 | BROKEN: one-empty-disk-of-three, early-quitter (HANG 4) |
| B14 | held, 220 | | held | held |
| B15 | held, 212 (5,015 saves) | LOST 4, LOST 5 | held | held |
| B16 | held in each long calm, but for HANG 6, HANG 7, LATE 1 | HOLE 9, LATE 6, LOST 10 | BROKEN: HANG 6, LATE 1 | BROKEN: early-quitter (HANG 4) |
| B17 | BROKEN: deciders-cut-off (WRONG 5), WRONG 8, WRONG 9 | LOST 12, WRONG 13, HANG 3 | BROKEN: HANG 4, WRONG 6; no backed answer or export was wrong | BROKEN: blinks, crowd-churn (WRONG 9), HANG 4 |
| B18 | BROKEN: one-old-disk-of-three (WRONG 6), LOST 7, HANG 6, HANG 4 | | BROKEN: WRONG 6, HANG 4, HANG 6 | BROKEN: one-empty-disk-of-three (HANG 4) |
| B19 | BROKEN: two-old-disks-of-four, recovered-too-soon (LOST 2), LOST 7 | LOST 1, LOST 3, LOST 4, LOST 5, LOST 6 | held, but for what an order gave up | held, but for what an order gave up |
| B20 | held, 5, for frozen tensors; rest not checked | LOST 6, LOST 8 | held, by the scripts of LOST 6 and LOST 8 | held, by the scripts of LOST 6 and LOST 8 |
| B21 | not checked | | not checked | not checked |
| B22 | not checked, but as B2 | HANG 1, HANG 5, HANG 11, HANG 12, HANG 13, HANG 14, LATE 10 | not checked | held, as far as the scripts of its bugs reach |

## The documents

| id | records at b89677d | also broken by | records after the fixes | records at 0e61a4b |
| --- | --- | --- | --- | --- |
| D1 | BROKEN: most-disks-old (LOST 7) | | held | held |
| D2 | no epoch fell, 11; but a full disk does go on announcing | LOST 12, HANG 19 | held, with the script of LOST 12; no power cut | held; no power cut |
| D3 | held, 220 | | held | held |
| D4 | held, 220 | WRONG 3, WRONG 7, HOLE 5 | held | held |
| D5 | held, 2 | WRONG 4, HANG 1, HANG 12, HANG 13 | held, for NaN | held, for NaN and over the limit |
| D6 | not checked: needs faulty hardware | | not checked | not checked |
| D7 | BROKEN: as B13 | as B13 | BROKEN: HANG 6, LATE 1, LATE 3, LIMIT 11 | BROKEN: as B13 |
| D8 | held, 1 | | held | held |
| D9 | held, 212, for the counts | LOST 9 | held, for the counts | held, for the counts |
| D10 | BROKEN: deciders-cut-off (WRONG 5); held for kills and pauses | HANG 2, HANG 3 | held | held |
| D11 | BROKEN: blinks (WRONG 9), LOST 7 | | held for backed answers, though WRONG 9 is only narrowed; BROKEN for others: WRONG 6 | BROKEN for backed answers: WRONG 9; held for first answers |
| D12 | BROKEN: as B19 | as B19 | held, but for what an order gave up | held, but for what an order gave up |
| D13 | BROKEN: sleeper-and-last-update (LOST 13) | LOST 12 | held | held |
| D14 | held for 1 to 3 peers but for HANG 4; clocks not checked | LATE 7 | not checked | held, for one and two peers, and clocks up to 400 days apart |
| D15 | held, but for WRONG 5 | | held | held |
| D16 | BROKEN: WRONG 5, LOST 13 | LOST 12, WRONG 9 | held | held |
| D17 | BROKEN: LOST 2, LOST 7 | LOST 1, WRONG 13 | held, but for what an order gave up | held, but for what an order gave up |
| D18 | BROKEN: fork-holds-up-the-quorum (HANG 7) | HANG 20, WRONG 14 | held, for the causes and the end of a wait | held, for the causes and the end of a wait |
| D19 | BROKEN: one-empty-disk-of-three (HANG 4); three old of twelve held, 2 | | BROKEN: HANG 4 | BROKEN: one-empty-disk-of-three (HANG 4) |
| D20 | held, 7 (no rule for the minute) | | not checked | held: alone-storm (no rule for the minute) |
| D21 | held, 1 (4 billion only) | LOST 10 | held (4 billion only) | held (4 billion only) |
| D22 | held, 5 | HANG 9, HANG 10 | held | held |
| D23 | BROKEN: two-old-disks-of-four (LOST 2); recovery held, 1 | | held, but no case now forks the log | held |
| D24 | held, 5 | HANG 4 | held | held |
| D25 | BROKEN: LATE 1, HANG 6 | LATE 2 | BROKEN: HANG 6, LATE 1 | held: first-peer-wiped, named-peer-gone |
| D26 | BROKEN: export-behind-a-cut (WRONG 8), LOST 7; `--offline`, `--force` not checked | LOST 6, LOST 8, LOST 10, LOST 11 | held, for `export` and `--epoch` | held, for `--newest`, `--offline` and `--optimizer` too |
| D27 | held, 1; but see L9 | LOST 2, LOST 3, LOST 11 | held, with the scripts of LOST 3 | held |
| D28 | held, 1 | LOST 3, HANG 17 | held | held |
| D29 | not checked: no case | HOLE 6, HOLE 7 | not checked | held, for `--offline` and `--deliver` too |
| D30 | not checked: the ledger is SGD | WRONG 2 | not checked | held; going on from an export was not tried |
| D31 | not checked: f32 only | | not checked | held, for `bf16`, `int8` and `rot2-4` |
| D32 | held, but for LOST 2, LOST 7, WRONG 9 | LOST 4, WRONG 13 | held | held |
| D33 | held, 1 | WRONG 1, WRONG 3, WRONG 12 | not checked | held, for rows and equal gradients |
| D34 | no peer ended or raised, 220; rest not checked | WRONG 12 | no peer ended or raised | no peer ended or raised |
| D35 | held (567 leavings); no power cut | HANG 18, HANG 19 | held; no power cut | held; no power cut |
| D36 | not checked: no case | LATE 7 | not checked | held for the monthly cap, and on average for the upload cap; `--history` and the logs were not tried |
| D37 | seen for quorum, disk, conflict; rest not checked | HANG 1, LOST 12 | not checked | held, for a standstill, no quorum and a slow link |
| D38 | not checked: no rule | | not checked | held, but a frozen peer was called not running (WRONG 44, since fixed) |
| D39 | not checked: stock clients | HOLE 1, HOLE 2, HOLE 3, HOLE 4, HOLE 8, HOLE 9 | not checked | held, for junk, modes and logs |
| D40 | held, 24 | | held | held |
| D41 | held (756 sound chains); damage not checked | WRONG 10 | held, for sound chains | held, with the totals, and for damage by the script of WRONG 10 |
| D42 | held, 1, without PyTorch | WRONG 1, WRONG 11 | not checked | held, for the walk-through and the bits |
| D43 | not checked: busy machine | | not checked | not checked |
| D44 | BROKEN: it had no case for twelve bugs that clients can see | | not checked | no breach was seen to pass; false alarms in crowd-churn and stragglers (CHECK 10, since fixed) |
| D45 | not checked | WRONG 1, WRONG 2, WRONG 3, HANG 1, HANG 5, HANG 14 | not checked | held, as far as the scripts of its bugs reach |
| D46 | not checked | WRONG 12 | not checked | held; autocast was not tried |
| D47 | not checked, but as D4 | WRONG 3, WRONG 7 | not checked | held |
| D48 | not checked | HANG 11, HANG 12 | not checked | held |
| D49 | not checked | LOST 14 | not checked | held, for seven rollbacks; the budget was not tried |
| D50 | not checked | HOLE 6 | not checked | held, for `--offline`, `--deliver` and `sign` |
| D51 | BROKEN: export-behind-a-cut (WRONG 8) | LOST 6 | held, for `export` and `--epoch` | held |
| D52 | not checked: needs a power cut | LOST 12, WRONG 13, HANG 19 | not checked | not checked: needs a power cut |
| D53 | BROKEN: first-peer-wiped (HANG 6) | | BROKEN: HANG 6 | held, with renamed folders, deleted logs, and two peers in a folder |
| D54 | not checked | | not checked | held |
| D55 | not checked, but as B5 | HANG 2, HANG 8, HANG 17, HOLE 10, LATE 8 | not checked | held, as far as the scripts of its bugs reach |
| D56 | not checked: stock clients | LOST 1, HOLE 1, HOLE 2, HOLE 5, HOLE 8 | not checked | not checked |
| D57 | BROKEN: first-peer-restored-late (LOST 7) | HOLE 4, LOST 11, LATE 6 | held, for copied folders | held, for copied folders |
| D58 | not checked: no routers | | not checked | not checked |
| D59 | held, as D41 | WRONG 3, WRONG 10 | held, for sound chains | held, with the totals |
| D60 | not checked | | not checked | not checked |
| D61 | not checked: no client sees it | CHECK 1, CHECK 2, CHECK 3, CHECK 4 | not checked | not checked |

## Where the documents promise less than the brief

| id | seen | seen after the fixes | seen at 0e61a4b |
| --- | --- | --- | --- |
| L1 | WRONG 6 | WRONG 6 | no |
| L2 | LOST 2, LOST 7 | not with copied folders | not with copied folders |
| L3 | LOST 7, WRONG 6 | WRONG 6 | no |
| L4 | HANG 6, LATE 1 | HANG 6, LATE 1 | no |
| L5 | HANG 4 | HANG 4 | HANG 4 |
| L6 | LATE 3 | LATE 3 | no |
| L7 | LOST 13, WRONG 5, WRONG 8, WRONG 9 | no | WRONG 9 |
| L8 | no | no | no |
| L9 | LOST 2 | given up, and kept on disk | given up, with a warning |
| L10 | WRONG 5 | not checked | LIMIT 8 |
| L11 | not checked | not checked | not checked |
| L12 | no | not checked | not checked |
| L13 | a 29 s epoch | not checked | not checked |
| L14 | HOLE 3, HOLE 11 | not checked | not checked |
| L15 | not promised then | not promised then | not promised then |
