# LATE 16: among fast and slow peers, a checkpoint can go unsaved until the next

**Narrowed.** A checkpoint is saved though its round lost its host. With no fault, it can still go unsaved for minutes while the update crosses slow links, which the checker counts against promise 5. Nothing saved is lost.

**What a user can do.** Go by `saved`.

## How it showed

Whoever checked the other fixes found it, in the simulator.
In the swarm of [LATE 8](late-08-fast-host-gives-up.md), two gigabit peers and three on DSL with 400M parameters, and a checkpoint in every epoch. Five seeds of twelve had one late save in 2,400 s.
Those that came within the play took 200 to 300 s. No real process was tried.

## Cause

There are two.

- In seed 2 the round lost its host as it closed, and its seal named a next roster of one. All five peers were mustered again and stored the checkpoint within 25 s. But one whose roster had fewer than three was never called saved (`Stored::is_savable`).
- In seed 8 the three peers on DSL owned the whole update and sealed it. The two fast peers were then still fetching it from them, and a quorum is four.

## Fix

For the first: a checkpoint can be saved if its round had three deciders, whatever its next roster. That too follows from the seal alone, so all holders still agree on which they may delete without asking.

## Tests

`a_checkpoint_can_be_saved_if_three_were_deciders_of_its_round_or_are_in_the_next`, in `storage/tests.rs`. It fails with the fix taken out. Seed 2 passes, and so do the models of retention.

## Cost

A swarm that shrinks below three just at a checkpoint keeps that one on its disks until a newer one is saved.

## Attacks

A tester went from three peers to two and back twelve times, on real processes. Saving went on, and the disks stayed bounded. A host that is lost just as its round closes was only read.

## What is left

The second cause, for which no fix was tried. No voter signs for a state that it has not reached, so the save waits for the links. The first remains where fewer than three peers can be dialled, since a round then has one decider. Go by `saved`.
`two_fast_peers_with_three_slow_ones_save_each_checkpoint_within_a_minute` was the expected failure. Since the fast peers [keep their roles](late-08-fast-host-gives-up.md#two-fast-peers-among-slow-ones), all its 27 plays pass.

A reviewer also saw late saves where all links are alike, at 1096be3: eight peers of whom three can be dialled, with 40 MB on uplinks of 8 Mbit/s and no faults, had one on each of four seeds. Those were not traced, but five updates take 67 s of those three uplinks.
That still shows, and is the expected failure now: `a_checkpoint_is_saved_within_a_minute_though_its_update_spreads_for_longer`, in `crates/lab/tests/round_endings.rs`.
Since the fix of [LATE 13](late-13-swamped-downlinks.md), six peers on 2 Mbit/s save, but late in about a third of the plays. In the one that was traced, five had the state 26 s after the seal, and it was saved after 111 s.
An anchor takes four trips between the leader and the voters, and each waited about 10 s behind chunks. The voters twice went over to the next leader meanwhile, probably because the anchor was overdue. No fix was tried.
