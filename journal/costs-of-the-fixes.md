# What the fixes cost

## From 31daad28 to ca94f4d7

A large swarm is as fast as before. A small one whose machines are switched off without a word, or whose first peer restarts, has less time to train or stops saving.
That is the price of [LOST 7](bugs/lost-07-old-disks-vote.md)'s fix. All figures are from the simulator, one run each. Those of 31daad28 were recorded earlier, and not run again.

| | 31daad28 | ca94f4d7 |
| --- | --- | --- |
| Epochs an hour in `swarmstep lab sim scenarios/lexicon-400m.toml --set seed=53002` | 216.6 | 219.2 |
| The five friends of `crates/lab/tests/nights.rs` quit in good order: the share of their hours in which they train | 98.5% | 98.3% |
| They switch off without a word | 98% | **75.1%** |
| The first peer reboots each night, and nobody claims it | 75.3% | 75.3%, **and nothing is saved** |
| Twelve go off and six to nine return: mornings of 15 with no training, unless `recover` is run | 1 [when first measured](nights.md) | **7** |

At ca94f4d7, `make models` passed, and so did `make demo` in a fresh clone. Of the new fuzz seeds 420000000..420005000, 391 met a known issue that the checker names.
One more failed, 420001189, by [LATE 54](bugs/late-54-three-untraced-waits.md).

## From 5a969e5 to cf7f2a9

Warrants, the steward, confirmations, weights, quotas and the screening of norms were not meant to change the rate. Epochs an hour, one run of each seed:

| | seed | 5a969e5 | after | the longest epoch, before and after |
| --- | --- | --- | --- | --- |
| village on real processes, the two commits in turn (after: cf7f2a9) | 701 | 169.3 | 161.1 | 22.3 s, 38.8 s |
| | 702 | 171.3 | 167.4 | 24.8 s, 30.3 s |
| | 703 | 182.2 | 182.9 | 21.7 s, 22.2 s |
| village, simulated (after: ef37372) | 701 to 708, the mean | 172.8 | 174.4 | 31.4 s, 29.0 s |
| open-lexicon, simulated | 1 | 171.4 | 177.0 | |
| | 801 | 177.3 | 176.7 | |
| 400M, simulated, as in docs/capacity.md | 13 | 91.0 | 91.4 | |

**The real runs' median fell by 2.3%,** from 171.3 to 167.4. Their median epoch is the same (21.2 s and 21.1 s), and the loss is one long epoch in each of two runs.
In the first, the largest peer also took 801 MB and not 611. The logs were not kept, so those epochs are not traced. In the simulator, two of eight seeds have an
epoch of over 28 s on each commit, so it may be chance. The machine's host was busy during the last three real runs.
