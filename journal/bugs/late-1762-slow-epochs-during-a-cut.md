# LATE 1762: during a cut, the larger side could take minutes for an epoch

**Narrowed.** A group that nobody may sum for is left out of the forecast. But played in version 3003, the case still has an epoch that is open after 120 s. Nothing is lost, and the pace returns when the cut heals.

## How it showed

The fuzzer found it, in a run of version 3000 with 61 peers. Most had just lost their folders when a tenth were cut off. The other 55 then took 143 and 138 s for two epochs, where 6 s is usual, and only 8 to 15 of them counted.

At 4bbcaec5 and 4c69c8ec the same case has epochs of 24 to 29 s, with as few contributors, and passes. It takes another course from its second epoch on, so we do not know whether a later change made it worse.

## Cause

The 55 had no quorum, so 49 of them waited for their first answer, and neither trained nor summed. When the lot put none of the running, dialable peers in one of the two groups, its chunks fell to its leader, which refused every part.
The forecast took those uploads to be as late again as they were already. So for 80 s it asked nobody to make them up, and the other group's trainers worked ahead on the next epoch.

The commits were not bisected: which group a peer is in follows from the last seal's hash, so any change draws other lots.

## Fix

A leader that has no candidate for owner, and may not sum itself, reports that nothing will arrive. The other groups are then asked for the whole target at once.

The three epochs during the cut take 129, 72 and 92 s, where they took 143, 138 and 47, with other lots. That is still slow: six peers compute, and those in a group without an owner do not count in that epoch.

## Test

`the_larger_side_of_a_cut_keeps_its_pace_after_many_folders_were_emptied`, in `crates/lab/tests/known_issues.rs`.

It must pass in version 3000, and is expected to fail in 3003. There it passed and failed by turns as other changes moved its course, which was not traced.
