# One wavefront from the uploads to every peer's step

## The problem

At 400M some five seconds of each epoch went on stages that followed one another: the groups' sums, Muon, the draft, the vote, and then the step's spreading.
[The protocol](../docs/protocol.md#the-step-at-the-owners) says what the round does now. Every figure here is simulated, with churn. Runs are of five to thirteen epochs, so differences under 3% are noise.

## An honest simulator first

[Real peers](real-400m.md) closed 18% fewer epochs than simulated ones. The simulator now charges:

| for | charge | from |
| --- | --- | --- |
| headers | 80 bytes for each 1,418 | Ethernet, IPv4, UDP and QUIC. Acknowledgements are still free |
| encoding a factored upload | 1.6 times an idle core's time | halfway between the real median and 90th percentile, as for the other jobs |
| factored sums | 3.1 times | the same |
| Muon and the step | no more | they were at that point already |

`trellis` has the same two factors, though they were not measured for it. [The faster kernels](fast-arithmetic.md) are charged at their AVX2 rates, except Muon, whose charge fits them as it is.

| lexicon-400m, 200 online, epochs an hour | without the charges | with them, seeds 13 and 21 |
| --- | --- | --- |
| 8,192 samples | 290 | 273, 263 |
| 32,768 samples | 222 | 198, 198 |

Those leave out the first three epochs, as all rates below do.

## The critical path

Seconds, at 32,768 samples with 128 online and `factored`, with the charges. "Now" is the commit "Spread the step while keepers take it".

| link | before | now | the least |
| --- | --- | --- | --- |
| the last upload, until every receipt is in | 2.6 | 0.1 | 0.1: one job and two messages |
| until the draft | 0.9 | 0.4 | 0.25: the last shard and two messages |
| the deciders' fetch and private step | 0.4 | 0.3 | 0.25 |
| the vote | 0.25 | 0.1 | 0.05 |
| **the last upload to the seal** | **4.2** | **0.9** | **0.65** |
| the seal, until half have stepped | 2.0 | 0.5 | 0.35: two messages and the step |
| until nine in ten have | 3.9 | 0.6 | 0.4 |

With staleness 1 a peer has `2T - L` seconds for computing and uploading together, where `L` runs from its upload's end, through its step, to the end of its encoding.
So uploads that cross the seal would gain little, and we did not build them. `L` is what counts, and most of it was the spreading.

## What each change gains

With 128 online. Each row adds to the one before it in its table.

| 32,768 samples, seed 13 | an hour | nine in ten have stepped, s |
| --- | --- | --- |
| before | 197 | 3.9 |
| keepers step each shard as its sums come, and push it; jobs of 8 chunks; an owner's sums go before its own parts | 194 | 4.0 |
| a head start 2.5 times as long, and quick uploads 1.3 head starts early, not 2 | 217 | 3.8 |
| the preview | 215 | 0.6 |
| the preview is paced, and deciders fill theirs from the pushes | 219 | 0.6 |

| 8,192 samples, with [the planner](one-planner.md), seed 13 | an hour |
| --- | --- |
| a head start of at most half the window | 386 |
| at most 0.85 of it | 448 |

| the same with `trellis`, seeds 21 and 22 | an hour | nine in ten have stepped, s |
| --- | --- | --- |
| before | 448, 443 | 5.3, 5.5 |
| what the preview left undone goes ahead of a strong owner's own parts | 456, 471 | 2.5, 2.5 |
| quick uploads are also cut before the seal, by the head start and their encoding (lost, see below) | 477, 480 | 2.0, 2.3 |
| that last change without the one before | 458, **304** | 5.8, 4.1 |

Lone groups have full links, and so had no head start. Giving them one as long as their leader's arithmetic took, on seeds 11 and 12: club 165 and 134 an hour became 172 and 134,
friends 105 and 105 became 111 and 108, and fast-cards 198 and 171 became 197 and 177. That was with up to half an upload, and was not timed again with 35%. That a quitter finishes its part was not timed by itself.

## The result

With `trellis` and the planner, so not by these changes alone. All but the first row are from just before the last change to the head start, which left the first row as it was (456 and 471).

| samples | online | seeds | an hour | longest epoch, s |
| --- | --- | --- | --- | --- |
| 8,192 | 128 | 21, 22 | 454, 472 | 8.5, 8.0 |
| 8,192 | 200 | 31, 32 | 441, 467 | 9.6, 8.8 |
| 8,192 | **800** | 41 | **384** | 11.7 |
| 32,768 | 200 | 31 | 222 | 16.8 |

In deaths-at-the-peak, on the final code and seeds 51 and 52, the longest epochs were **41.7** and 33.3 s, and the rates 192 and 176 an hour. The long ones have top-ups, and in seed 52 so have most epochs after the first deaths.
Before the planner the longest was 21 s and the rate 211, but on seed 1 and with `factored`. We did not play these seeds on the old code.


## What lost

| tried | result |
| --- | --- |
| Deciders fetch the preview, and get no pushes | The draft waited 0.8 s for its proposal, not 0.3, and 2 s where keepers on cable were still uploading |
| A window of 120 ms on every uplink, not 350 | The vote took 0.1 s less and the spreading 1 s more. Far receivers hold a window, so only a pace keeps a link both full and free of a queue |
| A narrow window for deciders and leaders after the draft | No gain |
| The first layout follows from the plan (the commit "Begin uploads by a layout that follows from the plan") | 439 against 433, and later 218 against 464, in the trap below. Reverted |
| The commit "Cut quick uploads before the seal, by the head start" | With 200 online 440 and 482 against 441 and 467, with 12 and 3% fewer effective samples. Reverted |
| One group of 128 | 218 against 219 at 32,768, and 438 against 448 at 8,192. The busiest peer moved 28 to 39% less. With 800 online it was not tried |
| Fast owners get 2.3 even shares, not 3 | 218, in the trap below, so it says little |
| A step of 1 of 32 | Not simulated here: [the gate](loss-gate.md) gave it 0.5 to 1.2% more loss |

The trials without a commit were changes of a constant or a line.

## Wrong guesses

- That stepping shards early would gain by itself. The owners' processors were the limit, so it only moved time from one stage to another until the head start covered both.
- That a preview is free. It filled every strong uplink's queue, and each of the seal's messages then waited over 0.1 s.
- That with a preview nobody need put the step before its own parts. When a set is named again the preview is void, states come 5 s late, and the next epoch is short.
  Everybody has cut by then, so everybody tops up, which takes the samples of the epoch after. **That trap kept epochs at 12 to 20 s for as long as we watched.**
- That a longer head start does no harm. In deaths-at-the-peak it reached 10 s of a 12 s window, so fibre cut at the seal and could not make up a shortfall. Epochs took 23 to 50 s in the same trap,
  and take 14 to 17 s with the present bounds. The trap itself is still there for a swarm that falls short after everybody has cut.
- That the wait for stragglers was on the path. It was rare, and follows from late states.

## What stands in the way

- **The dialable fibre is full at 8,192 samples.** In an epoch of 7.5 s such a peer needs 3.3 s of its uplink for the step, up to 3 s for its own upload, and about 1 s for sums and pushes.
  Its downlink is full from the first part to the last. Only fewer bytes or more reachable peers help.
- **The last shards fall to the busiest keepers,** which step two or three in a row after the last sum. That is 0.3 s of the 0.5 s before the draft.
- **A named member that dies voids the sums, the steps and the preview.** With 800 online somebody leaves every 9 s. There the last upload is followed by 2.1 s, not 1.4 s as with 200, and we have not traced how much of that is departures.
- **None of this has been timed on real peers,** whose network threads are busiest just when the preview spreads.
