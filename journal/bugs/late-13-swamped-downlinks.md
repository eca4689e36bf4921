# LATE 13: a swarm whose only owners have thin downlinks keeps falling apart

**Open.** With no fault at all, peers muster in small groups and train on different branches for minutes.

## How it showed

In the simulator, twelve peers that cannot be dialled send contributions of 100 MB at 100 Mbit/s to two that take 10. In 4,000 s there were 439 musters and 8 epochs, and promise 4 was broken.
cc74701 had 186 and 6. Three peers of six whose uplinks fall from 200 Mbit/s to 1 do much the same, there and here. No real process was tried.

## Cause

Not traced. Owners are found gone while their links are full, so heartbeats probably wait behind the chunks. The round's deadline is never reached.

## What is left

No fix was tried. Have dialable peers whose downlinks match the others' uplinks.
The expected failure is `a_swarm_whose_only_owners_have_thin_downlinks_stays_together`, in `crates/lab/tests/round_endings.rs`.
