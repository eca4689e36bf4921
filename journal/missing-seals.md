# Missing seals

**The problem.** A peer that came back fetched a state, and not the seals that it had missed. So the first peer's `credit` had a hole after each reboot, though its neighbours' logs had those seals.
And whether its own last epochs had been kept was guessed from a lineage of 16 branches and the anchors' floors. That guess was behind [WRONG 591](bugs/wrong-591-loser-of-a-long-cut-is-not-told.md) and [WRONG 618](bugs/wrong-618-credit-misses-a-rollback.md).

| option | |
| --- | --- |
| Longer lineages, or each branch's first floor in the anchors | Not built. It changes stored forms, moves the bound without removing it, and leaves the hole |
| `credit` calls on the swarm for what the folder lacks | Not built. Volunteers' logs turn over, so by the end of a run nobody may have it |
| A new message with many seals | Not built. `AskSeal` is in every version, so old runs gain too |
| **A running peer fetches what its log lacks, one seal at a time, and counts nothing that is unproved** | Chosen |

A thread of the node indexes the log (`disk/seal_index.rs`). The protocol asks for the parent that is missing, and rests three times as long as the answer took (`peer/log_gaps.rs`).
A donor serves from its log only while its papers have room. Each seal is pinned by its child's hash, so no donor is trusted.

Epochs whose descent neither a lineage nor a floor proves are set aside (`types/unproved.rs`), and the status warns of them. They are counted again or discarded as soon as a fetched seal's lineage reaches back to them.
The audit no longer takes a floor that is older than an order's trail to be kept.

## What it costs

- Each start reads the whole log once, in the background.
- At a round trip of 100 ms, about two seals come a second. That is worked out, not measured.
- A seal of a swarm of 800 has about 250 KB. So a peer that does not keep all seals fetches 16 MB in a life at most, and nothing from before its first. Beyond that its last epochs before the gap can stay unproved.
- The simulator has no log, so only tests on real peers cover the fetching.
