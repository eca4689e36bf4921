# Overlapping the round at 400M

## The problem

After [the last shortening](short-rounds.md) an epoch of lexicon-400m took 19 s, where compute allows 15.2 s. Cable's upload took 12.4 s of that, and its uplink was idle for the rest.
[The protocol](../docs/protocol.md#long-uploads) says what the round does now. Every figure here is simulated.

Two things bound an epoch. One is the chain from a seal through the upload to the next seal. The other is compute: a peer that has cut its contribution idles until it has the new state,
since no gradient may be more than one step stale. With `fitted` both are now at about 16.3 s.

## What each change gains

With `fitted`, 200 online, about seven epochs and one seed, so a difference under 3 an hour is noise. The controls differ from row to row.

| change | without, with | |
| --- | --- | --- |
| The next epoch is forecast before the seal | 196, 207 an hour | Cable begins its upload 0.7 s after the seal |
| The sums have a head start | 197, 199 an hour | Measured together with the larger orders. Cable owners still sent their sums for 1.6 s after their own uploads |
| Groups of 64 | 199, 207 an hour | That halves those sums, and the busiest hundredth moves 503 MB, not 553. Where owners are reached by punching it loses: 155, 113 |
| An owner cuts earlier by the time for its sums | 201, 207 an hour | |
| Limits on orders count eight of a step's chunks as one | 207, 207 an hour | No gain in rate while the chain was the bound. DSL had the new state 1.8 s sooner |
| Keepers push their steps to the deciders | 1.6 s, 0.65 s from the draft to the proposal | With 800 online |
| A named upload is given up after 0.8 s of silence, not 3 s, and a leaver hangs up | 17.9 and 17.9 s, 16.3 and 16.6 s | Two epochs with 800 online, in which a member slept or quit just before the close |

| not taken | without, with | |
| --- | --- | --- |
| A fast owner may have 30% of a group of 32 | 199, 206 an hour | As good as groups of 64, but the busiest moved 593 MB. It was a change of one constant |
| Uploads that begin before the seal | | Not built. It shortens only the chain, and each second gained there idles cable for a second more |

## Other codes and swarms

| | epochs an hour, before and after |
| --- | --- |
| village | 182, 185 |
| open-lexicon, 200 online | 177, 180 |
| lexicon-400m with `fitted-2bit`, 200 online | 186, 208 |
| the same with `fitted-1of8` | 221 in [an earlier run](short-rounds.md), 222 |

The first three were measured before the last changes to the cut's timing, and before the overlap was confined to swarms whose owners have room.

## With 800 online

| code | seed | seconds of churn | epochs an hour | first seal, s | median epoch, s | longest, s |
| --- | --- | --- | --- | --- | --- | --- |
| `factored` | 301 | 287 | 213 | 47 | 16.3 | 22.9 |
| `fitted` | 302 | 301 | 203 | 62 | 16.9 | 21.3 |

Both runs were stopped early, so the checker did not see them, and their seeds had been used to find the cost of departures. Before these changes `fitted` closed 178 to 188 an hour.

## Wrong guesses

- That uploads had to cross the seal. The tail gave as much, with no state that outlasts a round.
- That the forecast for the next epoch was late, and should be moved earlier. A floor on it was what held cable back. With both gone, cable cut too early and fibre made up the rest,
  which takes 3.7 times as long. Epochs then took 15 s and 17 s in turn.
- That a push could drop the chunks which a connection had no room for. The last seventh of the step then took as long as the whole had.
- That to cut at the seal costs nothing where uplinks are full. Parts go ahead of updates, so a leaver took the last copy of an update with it, and a restarted peer took 65 s to catch up.
  A leaver now serves updates first, and such swarms do not overlap. We did not test those two apart, nor trace the second case.

## What is left

- **Cable idles for about 1.7 s and DSL for 2.3 s** in each epoch, with the batch that the cut wastes. The step reaches them 3.4 s and 4.8 s after the draft, through the dialable fibre's uplinks.
- **Some epochs take 18 to 24 s.** The two that we traced had a departure near the close.
- **The busiest hundredth moves about 550 MB.** Less for fibre owners is more for cable's, whose sums lengthen the round.
- **Fibre cuts about 3 s earlier than it did,** so a few percent more of the samples are stale. The loss gate assumes that all are.
- **Owners now sum while their downlinks are full.** Real peers with four cores then fell behind, and were evicted. The simulator does not show that.

## The result

At 470835a3, with `factored`, 800 online and 400 s of churn, on seeds that nothing was tuned to. None broke a promise or needed an excuse, and none had a calm.

| seed | epochs an hour | compute allows | median, longest and first epoch, s | MB: mean, busiest hundredth | worst class's samples used |
| --- | --- | --- | --- | --- | --- |
| 401 | 214.3 | 243 | 16.4, 21.7, 52 | 133, 577 | 70% |
| 402 | 213.8 | 238 | 16.4, 22.2, 62 | 131, 578 | 73% |
| 403 | **207.7** | 231 | 17.3, 22.5, 57 | 129, 574 | 73% |
| 404 | 208.0 | 238 | 17.3, 22.3, 54 | 131, 582 | 78% |
| 405 | 211.2 | 243 | 16.6, 21.8, 51 | 131, 589 | 70% |

On that commit none of 370 new fuzz seeds failed: 150 from 310000000, 100 from 1000700000, and 60 each from 1000000001000 and 20000000001000.
