# CHECK 2107: the checker passed runs that stall for good

**Fixed.** A lost quorum is excused by a proof only where that proof holds. Every other such stall fails as expected, under the name of its bug.

## How it showed

A review of the round's changes, by a model, played five small runs that never save again. Each ended with "Passed: 0 violations".
At ed69aff3 none of seeds 91100000..91101000 failed, yet 347 were excused for want of a quorum, 234 needed `recover`, and 14 forked what was saved.

## Cause

- The checker asked only whether the protocol's own rules gave a quorum. So each rule that made peers wait longer also widened the excuse, which went on citing LIMIT 3.
- A swarm at rest had the time of a whole state if any peer was fetching anything over thin uplinks.
- Unsaved epochs that a blackout lost left no line, and a rollback and a recovery had one excuse.
- The tests of fixed storms did not look at excuses.

## Fix

`Holdings::why_no_quorum` says why there is none.

| the voters | the excuse | rests on |
| --- | --- | --- |
| Some that are needed went without a word | `voters_away`, `no_quorum` | LIMIT 3 |
| Likewise, but those in reach meet every quorum with one to spare, and a peer waits for its first answer | `enough_to_confirm` | [HANG 2104](hang-2104-enough-voters-do-not-confirm.md) |
| Those who have quit would make a quorum | `voters_quit` | [HANG 2100](hang-2100-voters-who-quit-are-needed.md) |
| A quorum is there, without its pinned steward | `steward_away` | [HANG 2101](hang-2101-pinned-steward-is-away.md) |
| A quorum is there, and one awaits a claim | `awaits_claim` | [HANG 2102](hang-2102-a-reboot-awaits-a-claim.md) |
| A quorum is there, on full or hung disks | `voters_cannot_write` | [HANG 4](hang-04-voters-leave-in-a-long-epoch.md) |
| A quorum is there, and some have lost their votes | `votes_lost` | [HANG 2103](hang-2103-voters-have-lost-their-votes.md) |

- Over thin uplinks only the fetcher has more time, and only for the updates that it lacked when it began, or a state if that is less. Those who wait for its vote meet [LATE 2105](late-2105-answers-wait-for-a-voters-download.md).
- `unsaved_given_up`, `rolled_back` and `given_up_by_recovery` are counted apart.
- `crates/lab/tests/storm-counts.txt` has the count of each excuse and of recoveries in the fixed storms, and a rise fails their test.

**Two wrong guesses.** We first called it a bug whenever a quorum was online. But if two of four have lost their votes and the one that knows better is away, the three who are there must wait: `old_disks.rs` showed that.
And we first measured what a fetcher lacks at each moment, so that its allowance shrank as it replayed, and a sound replay was blamed.

Of seeds 0..800, 292 had `no_quorum` at ed69aff3, and 27 failed as expected. With this checker and [more kinds of fault](check-2108-faults-never-drawn.md), 175 have it, and 201 fail as expected: 85 by HANG 2103, 63 by HANG 2102, 12 by HANG 2104 and 10 by HANG 2100.

## Tests

`crates/lab/tests/stalls.rs` plays those five runs and one more. `crates/lab/src/check/tests/excuses.rs` and the last three tests of `convergence.rs` beside it show where each excuse ends.

## Cost

`lab sim` exits with 3 for more runs. Five tests in `nights.rs` name the bugs that their mornings meet.

## What the proof still covers

LIMIT 3 proves that answers and saves must wait, and not that work must. A simulated peer trains only after its first answer, as a user's loop does, and the checker demands no more of it.
