# Warrants: a recovery that goes through the log

## The problem

`recover --yes` gave up saved epochs 80 and 90 after an ordinary night. Every recovery was an *order*: the organiser named a floor
and new voters, and began a new era that outranked the old log. Whatever the old voters saved between the draft and its delivery
was below that floor. Four rounds narrowed the race with a *late floor*, which peers wrote down, told each other and ranked
branches by. It took two tiers, a message and about 650 lines, and [still lost checkpoints](bugs/lost-18-recovery-puts-the-floor-back.md).

The cause was that the organiser named a floor at all.

## The options

| option | outcome |
| --- | --- |
| Narrow the race again | Each round had found another way through it |
| Fence the old voters, then read their floor | Safe, but the command reaches only voters that can be dialled, who may be under the 13 of 32 that it needs. A command that dies after the fence leaves the run stopped |
| An order names the anchor that it supersedes, and voters with a later floor refuse it | Some take it and some refuse, so there are two logs |
| As etcd or Raft do | A restore makes a new cluster and fences nobody, which is `--force`. Joint consensus needs a living quorum |
| **Let a blocking set count as a quorum** | Chosen |

Tendermint's locks need only that any two deciding sets share a voter who remembers. A set is *blocking* if the other voters could
not decide without it: 2 of 4 or 5, 5 of 12, 13 of 32. A warrant says that one such set, if all of it signs, is a quorum. Its
members finish whatever they are locked on, and then make an ordinary handover. There is no new era and no floor to name, so it does
not matter how late the warrant comes. [history.md](../docs/history.md#warrants) has the rules.

## What the model says

`finality/models/warrants.rs` runs the real `Votes` of two to five voters through two ballots, with the warrants that a real
`AnchorLog` accepts. The largest case has 622,474 states. Each fault below is a test that must find a fork.

| planted fault | smallest fork |
| --- | --- |
| Signers that are not blocking | 1 of 4, beside the other three |
| Two warrants that share no signer | two halves of 4 |
| A marked vote counts for a signer | a sole signer decides, loses its vote file, and decides again |
| A voter that has a warrant casts marked votes | the same signer votes again with *all* the voters, which the rule on lost files allows |
| A signer counts before it has written the warrant | the same, since it does not know afterwards that there was one |

We had not foreseen the last two. The first trial had neither rule and passed its 600 storms, in which nobody lost a vote file.

**What a warrant bears.** One old disk among its signers for each signer beyond the blocking number, and so none at the minimum.
That is why `recover` names every voter that is there. A backup from before the warrant counts as an old disk here, although the
peer notices that it is a copy: it has lost the warrant with its votes. It forks only if every signer is restored, and every old
voter then votes, and none has heard of the later log. To close that we would have had to stop counting marked votes among three
voters or fewer, so that every lost vote file there needed the organiser. We left it open at first. It then
[forked a run on real peers](bugs/lost-29-restored-signer-votes-again.md), with one backup and the default settings, so it is closed now, at that price.

## What we changed from the trial

| the trial | now | why |
| --- | --- | --- |
| It proposed `next` once a quorum of them was in the roster | once a quorum of them has just reported, with the anchored head | A roster lists the dead until its round ends. A late warrant could have handed a healthy run to voters who had gone |
| It made anchors without pause while a warrant was open | at the usual pace | A warrant whose next voters never come stays open |
| A warrant travelled inside a false anchor | It has a message of its own | Only on disk is it still a record beside the handovers, so that one write covers it and the votes |
| A lock with too few votes was malformed | It is ignored | An honest peer's lock may rest on a warrant that has yet to arrive |
| A peer took any valid warrant | only one that shares a signer with each that it knows | The organiser's folder sees to that, but a copy of the folder may not |

## Whole peers

`tests/hostile/warrants.rs`, in virtual time.

| case | result |
| --- | --- |
| 1 of 2, 1 of 3, 2 of 4, 2 of 5 and 4 of 8 left | backed within 5 s if they were running. Restarted, they may wait the minute for a newer state. The others rejoin, and saving goes on |
| 13 of 32 left, of whom one can be dialled | saves. A warrant for 12 is refused |
| A checkpoint is saved while the warrant is on its way, its holders are then away, and a longer branch lacks it | kept |
| 600 storms of cuts and restarts, with a warrant that is drafted early and given late (`STORMS=600`) | one history in all, and all save again. 224 needed the warrant |
