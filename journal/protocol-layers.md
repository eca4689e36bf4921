# The protocol's layers

## The problem

77 of the protocol's 146 files were in one import circle, so the folder listing showed no architecture. `anchor/` held both
values, which the messages need, and machines, which need the messages. Values took the whole `Context`. Constants such as
`HEARTBEAT` sat above their users. And the commonest words were private ones: host, card, pile, muster.

## What was done

8a7f5bc lays the crate out in fifteen folders that import only downward. [The architecture](../docs/architecture.md#the-protocols-folders)
lists them, and `tests/layers.rs` checks them. A script moved the files and rewrote the imports. About twenty items had to move down, and six
functions on values now take a signer, the passes, an invitation or the log in place of `Context`.

| choice | why |
| --- | --- |
| `round/` stays, above `allreduce/` and `commit/` | `Round` holds roles of both, and `commit/` reads the round leader. Putting it in `allreduce/` would make a circle |
| witnesses and confirmations are in `runtime/`, not `finality/` | `Context` holds them, and the replica asks the witnesses |
| the check reads lines, and refuses imports from the crate's root | It needs no parser, and a re-export would hide where an item is from |
| signed forms stay in `types/` | A copy of each in `format/` would be a second definition. `format/mod.rs` says how each may change |

Older entries of this journal use the old words:

| then | now |
| --- | --- |
| host, the swarm's host | leader, round leader |
| card | `PeerInfo` |
| pile | accumulator |
| muster | view change, though records keep the old word |
| hold-up | head-of-line delay |
| `Forbearance`, `Ration`, `Relief`, `Pulse` | `DelayBudget`, `CatchUpQuota`, `Eviction`, `ReportTimer` |

## The proof

The simulator's `record.jsonl` was the same to the byte at 2076c04 and d56a682 in all of 40 runs: demo, village,
death-mid-round and partition-heal; fuzz seeds 0 to 19 and 10000000 to 10000005; and seeds 1000000 to 1000009 with
`--one-state --wrong-steps --add empty-folders,old-disks,full-disks,broken-pairs`.

## What went wrong

- We first compared with a build from before two fixes of behaviour, and 15 records differed. Compare with the parent commit.
- The hostile tests edit messages as JSON, by their fields' names. The compiler does not see those, so strings were renamed too.
- Replacing words in comments gave nonsense where "mustered" was an adjective. Those were mended by hand.

## What is left

`Context` is still one struct, a peer's start is not an enum, and most durations are still beside their users. Seals and
anchors' bodies have no version of their own. Hail, papers, tally, brief, detour, witness, rehearse and visitor keep their names.
