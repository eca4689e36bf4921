# More speed, volunteers' machines, strangers and the manual: what was reached

From 4bbcaec5. Each row's page has the method, and what failed.

| | before | aim | reached |
| --- | --- | --- | --- |
| [128 real peers](where-the-time-goes.md#128-real-peers-again) at 8,192 samples, on the same machines, epochs an hour | 312 | 420 | 386 |
| The same at 32,768 | 167, on slower machines | 205 | 199 |
| [800 real peers](where-the-time-goes.md#800-real-peers-again-at-946ffe6d) at 32,768 and 8,192 | 114, or 155 once settled; not run | | 156; 257 |
| [Simulated at 8,192](sharing-the-sums.md), the worst of five seeds | 382, on kinder costs | 450 | 406 |
| Simulated at 32,768 | 205 and 222 | 220 on 110 MB | 213 and 215. The bytes were not pursued |
| [Uneven swarms](honest-forecasts.md), share of compute | 46 to 89% | 85% | 86 to 92% for five of eight, and 63 to 75% for the rest |
| [`trellis`'s arithmetic](cheaper-arithmetic.md) | | | about half |
| [An 8 GB card](small-cards.md) at 2,048 tokens | 10.2 GB | 6.5 GB, and 95% of a plain loop | 5.8 GB of tensors, and 92 to 96%, both on a processor |
| [Hours and caps](caps-and-hours.md) | the whole cap went on following | none | `train` leaves and returns. `join` still spends its cap at once |
| [`shard`](sharding.md), [mixtures](mixtures.md), publishing | | the tokenizer's speed | 77% of it, with flat memory. The rest is built |
| [Wheels](installing.md) | | Windows too | Linux, and Windows under Wine |
| [A club's month](clubs.md), hours with training | | 98 and 99% | over 99% if the first peer stays on or with `go_on_alone`; 48 to 67% with nightly reboots. The checker fails eight of nine months |
| [Strangers](two-tiers.md): bad-company's loss of rate | | under 10% | 1%. Sixteen attackers of [the two worst kinds](attacks-and-signing-up.md) cost 10 and 12% |
| Spot checks and expulsion | | | not begun |
| [The manual](the-manual.md), words; the README | 62,800; 2,800 | 31,000; 1,500 | 37,900 with four guides to new features; 1,300 |
| The tests, with the builds warm; `make quick` after an edit | | 15 minutes; 2 | 16.4; 55 s after a comment's change |
| Source since c82c81d5, lines with unit tests | | none more | about 21,000 more |

## What those with only the documents found

Two testers used the new commands for under half an hour each, and lost nothing saved. They found two silent wrong results, both mended: a stranger's `weight=` set the trusted peers' weights, and `amend --mix` confirmed a share for data that was to be added later.
Honest strangers were starved of rows, and a new mixture was reported as a spike in the loss, with advice to roll back. Those are mended too. No tester has tried the mends.

These were [mended later](bugs/wrong-1880-five-wrong-words.md): `export` counts skipped and undone epochs when it says how much further the run is, the spike's warning fired once on a rise of 5%, and `recover` suggests starting a volunteer who is revoked.

## What to do next, in order

[What came of these](release-0.2.md).

1. **800 real peers:** the five seconds after the groups' sums, and the owners that are replaced as collapsed. Compare only on one cluster.
2. [The slow storm](bugs/late-1762-slow-epochs-during-a-cut.md), which may be new, and [the four small ones](bugs/hang-1760-four-storms-in-tiny-swarms.md).
3. The check from outside, which has seen none of this: open runs, mixtures, caps, the second thread.
4. The figures at 50 MB and against hivemind, which are still of 0.1.0.

## Not run

A graphics card started once, and was taken back before any of our code had run. About 7,000 new storms were played, most of them before the last changes. `make models`, `make planted`, `make demo`, `make outside` and the paired benchmark on a quiet machine were not run.
The planner's present mix of formats has not been through the gate.
