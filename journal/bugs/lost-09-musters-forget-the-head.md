# LOST 9: after sixteen musters with no quorum, an old state beat all the work since

**A limit.** A branch remembers the anchored head through any number of musters. Only an anchor that none of its peers has heard of can be forgotten, which costs epochs that were never backed or saved ([one-promise-about-disks](../one-promise-about-disks.md)). What holds is in `a_head_that_a_branch_has_not_heard_of_is_remembered_for_a_hundred_view_changes_and_the_floor_for_ever`.

## How it showed

The review of b89677d found it.
One of three voters left, and another slept now and then. When the first came back, or a holder restarted, the swarm went
back to the last anchored head. Of 330 updates, 320 were lost in one case and 130 in the other.

## Cause

A seal remembered its last sixteen branches. Once the head's was forgotten, the only living branch seemed to lack the
head, and its own ancestor outranked it.

## Fix

A lineage is trimmed only by the anchored head: it keeps sixteen branches up to the head's, and all since. At 128 it forgets
its middle, and marks the gap, so nothing that was forgotten counts as had.

The floor is behind a seal if the seal names it as its floor, names it by hash ([LOST 1](lost-01-forged-checkpoint-saved.md)), has its
branch, or has the head.

## Tests

The two tests of many musters in `crates/lab/tests/long_absences.rs` failed before. `crates/protocol/src/finality/tests.rs` follows the head through 1,000 musters, and the
floor through 300.

## Cost

A stored seal grows by up to 4.5 kB after many musters with no quorum, until the first muster after one is back.

## Attacks

On 40 random trees of 700 seals, with skips, forks, and anchors that were rare or frequent, every seal had the head that its proposer knew behind it. None
claimed an ancestor that it lacked, and none was wrong about an epoch that it said it remembered. Nothing new was found.

## What is left

After about fifty musters with no quorum, let a quorum meet for one anchor, and let its leader vanish before it has told anybody. If
over sixty more musters follow before that anchor is heard of, the swarm goes back to its head. No backed epoch is lost, but the unbacked ones since
are. A seal of bounded size cannot rule that out by itself. The branch's peers may include no voter that had the anchor's lock, so they cannot know which muster
to remember. Nor may a forgotten muster count as had: a branch that lacks the head could then draw a voter that has just voted to make that head [backed](wrong-05-backed-epoch-discarded.md#fix).
 `export --newest` keeps the work of a swarm that has long had no quorum, and `recover` gives it one.
A peer could prove the descent by sending the seals in between from its log. That takes a new exchange, and a fork choice that goes by more than one seal, and has not been tried.
The expected failure is `a_head_that_a_branch_has_not_heard_of_is_never_forgotten`. The bound of 100 updates does not hold here: these epochs were never backed.
