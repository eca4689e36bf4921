# HANG 23: after one cut, idle voters and the trainers never met again

**Fixed.** A quorum that cannot follow the trainers along its own branch now begins another, by a skip, and they yield to that.

## How it showed

A tester of the operator's tools set a run up as [the organiser's guide](../../docs/organiser.md) advises: three helpers vote, and five trainers are invited with `--no-vote`.
The helpers were cut off for 30 s. Afterwards they stayed at epoch 31, backed, and the trainers ran on past 300, unbacked. Nothing more was saved, and
`recover` refused, since a quorum was making anchors. A cut of 12 s healed, and so did one that left a trainer with the helpers.

## Cause

The trainers had most of the deciders, so they went on along the same branch. The helpers mustered on the old tip and anchored that, but with no trainer they sealed nothing,
and only a seal begins a branch. Neither side could then go over:

- The trainers would have had to go back along their own branch, which no peer does.
- While their anchor is fresh, voters follow only seals that are linked to their own. Papers carry eight, and the trainers keep no more than that behind their state.

No simulated swarm had shown it, because all of their peers could vote, and nearly all trained.

## Fix

A member of the anchored round, if that was mustered, reports a mark one above its tip once it has declined seals further along its branch (`Peer::must_fork`). The round then skips,
and the rest is as after any cut: the trainers' branch lacks the next head, they yield, and the swarm skips to their epoch.

The simulator can now withhold the vote from a class (`Options::voteless`). Sweeps over the numbers of helpers and trainers, the lengths of epochs and cuts, one-way cuts,
pauses, restarts, a recovery and trainers that cannot be dialled showed four more ways for the two sides to stay apart:

| what happened | for how long | now |
| --- | --- | --- |
| The helpers kept most of the deciders, stayed in the old round, and went on anchoring it. The trainers had been in that round, so they took their own branch to be vouched for | until their next seal | That counts for 30 s after leaving the round (`Rounds::was_lately_anchored`) |
| The same, before the trainers had sealed anything. Their round was the larger, so it was not drawn, and the anchored one never yields | until their first seal, which was then lost | A round that is anchored after they have mustered draws them (`Peer::is_held_by_quorum`) |
| Five helpers would not take the trainers' state, for want of [witnesses](../../docs/history.md#whose-state). Yet they put their muster off for 20 s in hope of it, and then their anchor for 30 s | 87 s | A branch that a voter stays away from puts off no muster. A quorum that has stayed on one state anchors at once |
| Three of five helpers could not be dialled. They never saw a quorum, so they had no guard of their own, and were drawn to the trainers' seals again and again, only to refuse the state | over 200 s | A voter stays away by the same guard as it refuses by (`Witnesses::known_guard`). A refused state also makes the quorum skip |

No rule for what a peer follows, holds or votes for is looser than it was. A forged seal can bring about the skip, but only once in a mustered round, and any member can do as much with its mark.

## Tests

`crates/lab/tests/idle_quorum.rs` has a test for the bug and five for its relatives. All six fail without the fixes, and each fix was also taken out alone, which failed at least one.
From outside, `idle-quorum` is the tester's run, and is among `after-fixes`.

## Cost

**The trainers' epochs since the cut are given up**, though the quorum closed none. None of them was backed, and [that was always the rule](../../docs/limits.md#limits-of-any-system). To keep them the voters
would have to take a state on the word of peers with no vote, which is [HOLE 3](hole-03-one-member-replaces-the-weights.md). Three helpers still follow after a cut of eight epochs or fewer.

There is one more skip after such a cut. A quorum that has stayed on one state for 24 s without an anchor no longer gives longer branches 30 s to turn up. No message or format has changed.

In the simulator, the tester's swarm is backed again about 4 s after the cut heals. Where the voters first try to follow, that takes up to 45 s.

## Attacks

A second tester made 29 runs on real processes, with one to five helpers: repeated, one-way and three-way cuts, pauses, restarts, thin links, a rollback and a recovery. All held, and the slowest took 39 s to mend.

Helpers that do follow the trainers are guests until the next seal, and until then nobody is backed. They are in step, and they anchor and save meanwhile.
