# LOST 2050: two snapshots among four voters lose a saved checkpoint if a sound voter is 41 s late

**Fixed.** Restarted voters wait five minutes for the absent, while two snapshots among them could hide a save. A sound voter that is later still is [LIMIT 2](no-complete-fix.md#limit-2-a-quorum-comes-back-on-snapshots).

## How it showed

A model that compared the tests of two releases found that this one's had been shortened from 50 s to 30. An independent test of the saved history, by a model, then played it on real peers.
Two voters of four came back on snapshots, beside a third that had been off. The fourth started 55 s later. Epoch 50 had been saved, and another history then saved epoch 55.

## Cause

Two quorums of three among four share only two voters. The wait for an absent voter had been [cut to 40 s](../one-promise-about-disks.md) to meet promise 4's minute.
It also applied only if everybody in the round had just started. Beside a peer that had slept or been cut off, the snapshots did not wait at all.

## Fix

A voter that has had no quorum since its start keeps its vote back while two restarted voters, the absent, and those who have lost their files could have made an anchor (`peer/absent_voters.rs`).
That lasts five minutes from when it first sees a quorum, whether or not others in the round are running. [The options](../waiting-for-absent-voters.md) have the finer rules.

The checker has one new excuse, `awaits_voters`. It works the same condition out from the record, and ends 310 s after the last restarted voter began to wait.

## Cost

Three restarted voters of four, four of six or five of eight answer and save five minutes after they meet, where it was 40 s after their start. Peers that have started do not train meanwhile, but they sum for those who train on. At first they did not, and a test of this fix by a model saw 3 epochs where 32 were usual.
That includes each morning of a club whose pinned steward has rebooted, until the last of its three other voters comes. Five of six, and three of four beside a pinned steward that has stayed on, wait no longer than before.

## Tests

In `crates/lab/tests/old_disks.rs`, `snapshots_lose_nothing_saved_if_a_sound_voter_is_back_within_a_minute_of_them` is as it was at c82c81d5. The tests after it have the five minutes, a sleeper, `go_on_alone`, the end of the wait, and a case with none.
