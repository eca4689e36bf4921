# Uneven and unlucky swarms

## The problem

Every rate had been measured on open-lexicon's mix, and real collectives are smaller and less even. Six of them were written down in `scenarios/uneven` before any was run.
One was changed afterwards. Launch day's crowd first came in epoch 2, and caught up in 20 s by replaying one update on the initial state. It now comes after ten epochs.

All figures are simulated, and on seed 1 unless they say otherwise. [The scaling page](../docs/scaling.md#uneven-swarms) has the results on new seeds.

| at 1dba4433 | measured | the limit, worked out |
| --- | --- | --- |
| servers | 95% of compute | Compute. But homes sent the coarsest formats, so a home's sample weighed a sixth to two fifths of a server's |
| the fibre goes to bed | longest epoch 81 s | About 70 s: 20 until the last blow, 3 to notice, 26 to compute what was lost, 12 to upload, 9 to close |
| launch day | longest epoch 176 s; the last cable in step after 238 s, the last DSL after 433 | Undialable newcomers need 74 GB from at most 485 MB/s of dialable uplinks, so 150 s. DSL's own link needs 213 s |
| thin links | 77% of compute | A dialable uplink is busy for 70 to 90 s an epoch. Each newcomer takes 64 s of all of them |
| 1.3 billion parameters | 72% of compute | Cable's upload takes 39 s, and Muon on 21 keepers 12 s, where compute allows 55 |
| deaths at the peak | longest epoch 44 s, of a usual 21 | About 30 s: 4 to notice, 3 to send a share again, 3 to sum again |

## Churn

Two dropouts within 20 s made churn high, if they were half a second apart. But owners that freeze at one moment are missed up to a heartbeat apart, so one accident counted twice.
The round then asked for a quarter more samples, which cost everybody a second upload, and the next epoch a quarter more too.

The rule now counts what it is there for: setbacks of one round, at least two heartbeats apart. Three make churn high, and five leave few owners, in any run.

| longest epoch, s | before | after |
| --- | --- | --- |
| deaths at the peak (149 and 164 epochs an hour) | 43.6 | 26.3 |
| death-mid-round, seed 9108 | 25.1 | 17.3 |
| 128 peers, and four waves of three naps | 27.2 | 27.2. Churn was never high |
| 300 peers, a sixth away | 39.7 | **49.9** |
| 800 peers on bad wireless, 200 s | not run | 26.8, or 1.28 medians |

So a real storm is recognised later, and its first epoch pays. The first row also has the new formats, and its deaths fell at other moments.

## Formats beside servers

"Few samples" was judged by the mean share, and beside three servers every home is at a fifth of that. Bytes now go by the median contribution of the last update.
Only a peer near the mean is waited for, and one with four times the mean gets a second bit.

The rate stayed at 165 an hour, and traffic rose by 60%. Samples over 1 plus the variance went from about 0.55 of the target to 0.8. That is worked out from the formats, and no loss was measured.
With half the target, before this change, the rate was 86% of compute, but under half of DSL's samples counted.

## A lone group

A swarm of one group sent its whole sum from one set of its members to another. Now its layout begins as the keepers'. With 29 peers and no fibre, gathering fell from 5.7 s to 1.8 s,
and the last peer stepped 13 s after the seal, where it had often been 21 to 25. Compute set the pace there, so the rate did not move.

## A crowd of newcomers

Newcomers got one chunk in eight ahead of everything, and a state's chunk is 30 parts, or 85 chunks of a step. So at the start of a crowd the deciders needed 21 s to fetch a draft.
These are launch day with a fifth of the target, so that links set the pace:

| | epochs an hour | longest epoch, s | median wait of a newcomer, s |
| --- | --- | --- | --- |
| as it was | 160 | 59 | 120 |
| a budget: 40 s of going first, then a quarter of the time (748b6aa8) | 169 | 56 | 141 |
| **turns in bytes while deciders wait, and on weak donors** (chosen) | 168 | 42 | 140 |

Turns in bytes for all were not run again. With no fibre, a lone newcomer would need about 70 s, which breaks promise 4.

A newcomer now also fetches the state from those to whom it has punched. The last undialable cable, VDSL and DSL came in after 213, 283 and 406 s, against 249, 347 and 461 s.
But the median wait rose from 106 s to 115 s, and the last undialable fibre's from 115 s to 148 s.

## On new seeds

After is 01ee01c6 with the punched donors, so it also has punching, the overlapped round, groups of 64 and the `factored` codec. Five seeds of each were planned, and the machine had no time for them.

| | seeds | at 1dba4433 | after |
| --- | --- | --- | --- |
| servers: % of compute | 11, 12, 13 | 96, 94, 95 | 95, 95, 96 |
| % of the worst class's samples | 11, 12 | 90, 86 | **68**, 94 |
| the fibre goes to bed: longest epoch, s | 11, 12, 13 | 88, 96, 81 | **121**, 91, 89 |
| thin links: % of compute | 11, 12, 13 | 84, 78, 89 | 87, 87, 91 |
| 1.3 billion: % of compute | 11, 12 | 80, 75 | 82, 80 |
| deaths: longest epoch, s | 11, 13 | 45, 49 | 30, 48 |
| launch day: longest epoch, s; late newcomers | 1 | 176; 46 | 153; 45 |

## Wrong guesses

- That the servers would crowd the homes out. Quotas and fitted formats had mended that. The loss was in the weights, which no report shows.
- That the groups' sums bind where there is no fibre. Of a dialable uplink's 28 s, its own upload is 12, spreading 12.6 and the sums 3.2. With 200 online and punching,
  three groups gave 149 epochs an hour and two gave 144. So groups are not sized by their uplinks. It was a one-line trial, and was not committed.

## What is left

- **A crowd breaks promise 4,** which allows for a newcomer's link but not for its donors'. And those who have caught up stand idle until the next seal seats them.
- **An exodus takes one long epoch.** Peers compute for the next epoch until the round is given up, 13 s after its leaders froze. Chunks that were on their way to frozen owners also make a sender
  take its own link for choked, and sound owners are then evicted as collapsed. In the worst run, three of five dialable cable peers missed the view change too.
- **Beside servers, sound owners are evicted as stuck,** on seed 11 in six epochs running. Seed 1 had none with groups of 32. We guess that the fast links' burst swamps a weak downlink, and did not trace it.
- **Muon binds a small swarm with a large model.** At 2 billion parameters, the dialable peers among 24 need 35 s of a 116 s epoch. Undialable keepers would halve that, and were not built.
