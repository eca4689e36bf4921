# Limits of any system, and how the lab tests them

## The problem

Eleven entries among the known issues said that data can be lost or an answer can be wrong, and each had a test that was expected to fail. A user could not tell those
that we might mend from those that nobody can. And an expected failure guards nothing: it passes whatever else goes wrong in its story.

## What we did

Each argument was checked again. Where it holds, [the limits](../docs/limits.md#limits-of-any-system) say exactly what is promised, and the same story is now a passing test of that.

| bug | does the argument hold? |
| --- | --- |
| LOST 2, LOST 4, WRONG 3, WRONG 6, WRONG 9, LIMIT 8 | Yes. The model of a holder now has one that signs, and it keeps what it signed for through forks and orders |
| LOST 7 | For snapshots, false claims and copies that leave no trace, yes. **For a vote file that is moved aside and back, no:** the rest of its folder is newer. [That is fixed](bugs/lost-07-old-disks-vote.md#what-is-left) |
| LOST 9 | Only unbacked epochs are lost. But our first wording, "at most 100 updates", was wrong: nothing bounds those |
| LOST 19, LOST 27 | Yes, but the 100 is a difference between two counts of updates. A rival branch that has trained meanwhile can replace more backed updates than that |

## The lab's organiser

It signs the warrant that `recover` would, by the same function, and forces an order only if there is none. Three things differ from the command.

- The command turns to an order if its warrant brings no anchor. The lab does not, since that would hide a warrant that does not work.
- After a fork the lab always orders. A sole voter on a snapshot forks the log and keeps no trace of the other side, so a warrant will do. But the checker excuses a forked era until an order ends it (seeds 170000001 and 170000218).
- It sees every peer that is in no partition, where the command sees those that it can dial or that report to a leader.

We first assumed that one warrant always suffices. In seed 151 the signers finished an old lock on a handover, which ended the warrant and left two of five voters. The organiser now signs a second.

## How often a storm needs `recover`

`swarmstep lab fuzz --seeds 170000000..170000400`, one run each. The aim was to halve the first column, and it is missed.

| | seeds that needed `recover` | of those, a forced order |
| --- | --- | --- |
| 5a969e5 | 51 | 51: there was no other kind |
| with warrants | 52 | 27, and two more forks that the lab now ends by an order |
| with confirmations and the steward too | 49 | 34 |

So the steward spares few recoveries here, and makes more of them forced: a warrant must now meet its sets too. In the first 200 seeds, 19 lacked a quorum. Ten had over seven voters, where the steward
does not count. In seven it was away or had lost its vote file, and all of those were forced. In two it had just restarted. These storms strike the first peer like any other, so they say little of a steward that stays on.

## The checker

It works out for itself which sets of voters count (`crates/lab/src/check/quorums.rs`), and takes only facts from the record: who signed, and what the organiser signed. A warrant
excuses no loss. The excuse for a wait for backed epochs now needs over 100 of them, and the one for their loss needs a minute or harmed disks, which closed CHECK 9.

The patches that put losing designs back, in `crates/lab/ablations`, are gone. 5a969e5 is the last commit that has them.
