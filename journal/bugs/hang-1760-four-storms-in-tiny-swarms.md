# HANG 1760: four storms leave a swarm of five or fewer waiting

**Open.** Nothing saved was lost in any of them.

**What a user can do.** Restart the peer that waits, or run `recover`. Neither was tried on these.

## How it showed

The fuzzer found three among some 5,500 new seeds, and one among 190 more. The first three fail in the same way at 4bbcaec5.

| case | peers | what happens |
| --- | --- | --- |
| 96005330 | 5 | A copy of the organiser's folder has signed other amendments. After a recovery one peer logs `RivalAmendments`, stops naming a wait, and has not caught up 14 minutes later |
| 96004709 | 4 | A peer still waits for the votes 62 s after the last fault |
| 96003266 | 2 | In a run of version 3001, the two voters make two anchors after a recovery, and then none. They train on, unbacked |
| 95000209 | 4 | After emptied folders and old disks, a peer waits for a quorum for eight minutes, though the checker finds no cause |

## Cause

None was traced further than that, and they may have four causes.

## Tests

Each has an expected failure in `crates/lab/tests/known_issues.rs`. `swarmstep lab fuzz --case crates/lab/tests/cases/96005330.toml --trace all` shows one.
