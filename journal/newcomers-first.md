# A newcomer's share of busy uplinks

## The problem

A cable downlink needs 50 s for a state of 400M parameters, and promise 4 gives it 60. Once rounds were planned they kept the uplinks busy, and newcomers took up to 63 s in the simulator and 81 s among real peers
([LATE 1500](bugs/late-1500-newcomers-beside-short-rounds.md)). On thin uplinks a download took 1.5 times what the links allow. Reading the code showed three causes:

- A busy donor gave newcomers an eighth of its bytes, however late they were.
- A download that a seal had overtaken began nothing new until it had fetched the step, and had stepped what it held.
- A fourth kind of swarm, behind a thin founder, fetched one copy of a small state for each newcomer, since only large ones were shared through punched holes ([LATE 56](bugs/late-56-a-crowd-is-late.md)).

Every figure here is simulated, one run each. **None of this has been run on real peers.**

## The options

| option | what it did |
| --- | --- |
| The planner sets time aside for states | Not built. It plans an epoch ahead, and a download has ten seconds to spare |
| Newcomers always get 86% | In time, but the round paid. Their orders fell unevenly, and an upload of 6 s took up to 38 s on the unlucky donors, while other uplinks idled |
| **They claim a share, which grows as they fall behind the minute** | Chosen. A small share makes orders drift to whoever has room, and only scarce uplinks are taken whole |
| The same with AdamW | Two newcomers took 148 and 190 s, and one missed its seat. Such runs keep the old rules. Which part did the harm was not traced |

The trials that lost were not kept as commits. The first is `SHARES = (860, 860)` in `transfer/catch_up_share.rs`.

| seed 31, before the simulator shared a machine's cores: the slowest newcomer, and epochs an hour | short-rounds | fast-cards | one joins ten | three join four |
| --- | --- | --- | --- | --- |
| before | 61 s, 412 | 51 s, 203 | 78 s, 136 | 131 s, 106 |
| always 86%, and downloads go on through a seal | 50 s, 345 | 48 s, 196 | 70 s, 159 | 133 s, 112 |
| a claim of 25 to 87% | 53 s, 403 | 55 s, 218 | 70 s, 160 | 128 s, 117 |
| the links allow | 50 s | 50 s | 60 s | 108 s |

Each row also has changes to [the forecasts](honest-forecasts.md), which account for most of the gain in rate. The share and the download through a seal were not measured apart.

**A quarter was still too much.** With 200 online at 8,192 samples, epochs took 9.2 s while somebody downloaded and 7.6 s otherwise, and the rate fell from 456 an hour to 422. A cable newcomer was behind from its first second, so it always claimed the most.
The claim now begins at an eighth, the first 3 s are free, and steps for the deciders go first. With the simulator's later costs, that swarm made 365 an hour before and 375 after, and its slowest newcomer took 69 and 59 s.

**The claim goes by the pace so far.** It first went by how far the download was behind, and took 15 s to grow where donors are scarce. One who joins ten then needed 73 to 79 s on six seeds, where the links allow 60.
By the pace, and with at most 92% for 87%, it needs 67 to 72 s.

**No seal waits for such a download.** Seals used to wait for any state of under 1 GB. In `forum` one newcomer on VDSL held 150 peers up for a minute, though its download would have gone on through the seals.

**A small state is shared** if its donor needs over 3 s for it. Six newcomers behind a founder with 1 Mbit/s took 63 s, and had not arrived after 260.

## The result

| the slowest newcomer, s, seeds 41 and 42 | before | after |
| --- | --- | --- |
| short-rounds | 59, 60 | 54, 56 |
| early-riser | 103, 100 | 76, 66 |
| friends | 111, 111 | 99, 94 |

"After" also has that day's changes to the owners' shares.

## Wrong guesses

- That whoever says that it is catching up is a newcomer. A holder that copied a checkpoint took the same share, which is probably why one epoch of 13 s lasted 53.
- That to serve steps first is enough. States kept the window full, so orders for the step were refused before they were ranked, and a seal waited 28 s.

## What stands in the way

- **`early-riser` and `friends` still break promise 4 as the checker reads it.** In `friends` the uplinks in reach need 70 s for one copy. The checker allows for a newcomer's own link and not for its donors', and was left as it is.
- **The round nearly stops while thin uplinks serve a state,** so that epoch takes up to 128 s. An upload that has begun keeps its format.
- **A stranger's claim does not count,** so in an open run it gets an eighth.
- **A member can claim to be behind for good,** and take 92% of as many uplinks as its downlink can drain.
