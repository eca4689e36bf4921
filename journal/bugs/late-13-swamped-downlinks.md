# LATE 13: a swarm on thin links keeps falling apart

**Open.** With no fault at all, peers muster in small groups and train on different branches for minutes.

## How it showed

Whoever checked the other fixes found it, in the simulator.
In the simulator, twelve peers that cannot be dialled send contributions of 100 MB at 100 Mbit/s to two that take 10. In 4,000 s there were 439 musters and 8 epochs, and promise 4 was broken.
cc74701 had 186 and 6. Three peers of six whose uplinks fall from 200 Mbit/s to 1 do much the same, there and here. No real process was tried.

## On thin uplinks

An attack on the fix of [HANG 2](hang-02-owner-never-sums.md#attacks) found the same where everybody can be dialled, and all uplinks are thin. A reviewer played it again at 1096be3, with 40 MB, no faults,
and 2,400 s on each of four seeds. Whether it has the same cause is not known.

| peers | up and down, Mbit/s | musters | plays with peers out of step | plays that saved nothing |
| --- | --- | --- | --- | --- |
| 6 | 2 and 2 | 31 to 87 | 4 | 4 |
| 6 | 2 and 100 | 50 to 128 | 4 | 2 |
| 8 | 4 and 4 | 22 to 71 | 4 | 0 |
| 8 | 4 and 100 | 2 to 13 | 1 | 0 |

## Cause

Not traced. Owners are found gone while their links are full, so heartbeats probably wait behind the chunks. The round's deadline is never reached.

## What is left

No fix was tried. Have dialable peers whose downlinks match the others' uplinks, and a codec with which a contribution takes well under a minute to upload.
The expected failures are `a_swarm_whose_only_owners_have_thin_downlinks_stays_together` and `a_swarm_whose_uplinks_are_all_thin_stays_in_step`, in `crates/lab/tests/round_endings.rs`.
