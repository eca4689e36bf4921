# LATE 3: pairs that cannot connect stall rounds, start branches, and are never counted

**Narrowed.** Two peers that cannot connect talk through a third. Where no one peer can reach both, it is as it was.

## How it showed

The review of b89677d found it with the outside check's `one-bad-pair`, `bad-pairs` and `many-bad-pairs`. Peers were at times unbacked or two epochs behind, long after any churn. One pair among eight peers left 19 of 179 epochs.
Among 200 simulated peers, with 0.5% and 2% of the pairs broken, 181 epochs an hour became 133 and 106, and 7 and 17 peers were never counted. No data was lost.

## Cause

Every role takes a live, dialable peer to be within everybody's reach.

- A peer gives up its host, and the next in line redirects it back, again and again (`round/follower.rs`). It misses the roster, or musters a branch.
- A contribution must reach every owner of its group. One complaint bars nobody, and groups last, so it can be left out of every epoch (`round/reducer.rs`).
- By reading, one broken pair in the second round holds everybody for 9 s.

## Fix

One detour beneath all roles, in `crates/protocol/src/detour`. [The protocol](../../docs/protocol.md#when-things-go-wrong) has its rules. It gives the roles what a connection does, so none of them changed.

| a carrier or its user might | but |
| --- | --- |
| forge | The sender signs each envelope, with its chunk and the carrier's id. A detour opens only with a pass that is not revoked, and that invitation's allowances apply ([HOLE 2](hole-02-unread-answers-fill-memory.md), [HOLE 5](hole-05-parts-from-another-sender.md)) |
| replay, or drop some | Messages are numbered, and no detour's number is opened twice. A gap ends the detour |
| hold word back, so that a dead or paused peer seems alive | Each envelope names a time that the receiver's own clock had passed. After 3 s it is not read. A shorter delay is added to the age of any anchor or round that it tells of |
| have a peer copy much for little ([HOLE 1](hole-01-papers-kill-a-peer.md)) | One envelope in makes at most one out, over one hop, to an address from the carrier's own roster |
| fill a queue, or use up a monthly cap | Each hop has a window, and the carrier a budget that closed epochs earn. The caps count at the sockets, so they include what is carried |

| | before | now | no pair broken |
| --- | --- | --- | --- |
| `scenarios/faults/broken-pairs.toml`: epochs | 34 | 87 | |
| 200 simulated peers, half of them dialable, with 2% of the pairs broken: epochs an hour, one run each | 77 | 201 | 222 |
| `lab fuzz --seeds 0..1300 --add broken-pairs`: failures | 31 | 5 | |
| `one-bad-pair` on real processes, seeds 1 and 2: updates | | 230 and 128 | 230 and 130 |

## Tests

`crates/protocol/tests/hostile/detours.rs`. The tests of a broken pair fail without the probe. The signature, the numbers of messages and of detours, the age, the pass, the budget and
the window were each taken out in turn, and each time a test failed. `one_pair_that_cannot_connect_leaves_everybody_backed` there, and
`pairs_that_cannot_connect_cost_a_swarm_less_than_half_of_its_epochs` in `crates/lab/tests/harsh_faults.rs`, were this bug's expected failures.

From outside, `bad-pairs` and `many-bad-pairs` hold. `one-bad-pair` holds with seed 3. With seeds 1 and 2 no peer is ever two epochs behind, but the case still fails, and so it does with no pair blocked.
Its epochs take under a second, so only a fifth of the answers are backed ([WRONG 5](wrong-05-backed-epoch-discarded.md#cost)). Now and then none is for 4 to 6 s, and the check allows 3.

## Cost

- Two more kinds of message (wire 17).
- A peer that is dead, paused or slow is probed too: 200 bytes a second from each who waits for it, and a dial by the carrier. A swarm in which everybody answers within a second sends nothing more.
  Orders for chunks set off no probe, since they often wait that long.
- The first use of a pair costs a second or so, and again after 90 s without a message. A detour's bytes cross the carrier's link both ways, outside its own window, and it can read them.
- A peer that dies behind a detour is noticed by 3 s of silence, and not at once. A hostile carrier can make that 6 s.

## What is left

- **A pair that no one peer can join** is as it was, with no warning. The expected failure is `a_pair_that_no_one_peer_can_join_leaves_everybody_backed`, in `crates/protocol/tests/hostile/known_issues.rs`.
  In all five seeds that still fail (108, 228, 511, 704 and 1171) the broken pairs leave no path at all. That is a partition, which the lab's checker does not see as one.
- Only members of a roster are probed, and only members carry. So the lobby's greetings take no detour, and a newcomer must reach one of its invitation's peers by itself.
- A detour on which a chunk takes over 3 s keeps ending. That is read from the code.
- A hostile member can keep a peer from carrying, as [the threat model](../../docs/threat-model.md#what-is-not) says.

Seed 1291, with `--add old-disks,empty-folders,broken-pairs,full-disks`, once left a peer waiting for 2,986 s. It passes now, but did just before this fix too, so that wait was never traced.
Its four pairs are broken for under half a minute each, so it is unlikely to have been this bug.
