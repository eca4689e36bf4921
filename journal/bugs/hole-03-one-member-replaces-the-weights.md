# HOLE 3: one member replaces the weights while a quorum is in touch

**Narrowed.** A state that a peer has not computed now needs the word of voters. A member with no vote can no longer impose one while a quorum
stays in touch. A hostile *voter* still can, if it first splits the others over branches of their own and stops the anchors for 24 s.
In [an open run](../two-tiers.md) a stranger cannot do this.

## How it showed

The review of b89677d found it.
Three ways, each with one key. In the first two, honest peers of twelve adopted weights of 666.

1. A `Redirect` makes the member a peer's host, and it musters a round in which it alone decides.
2. A `Tally` with a roll of the others' cards, their addresses removed, makes it the only decider of an inherited round.
3. Whoever first brings a peer a true seal names the round on it. A visitor with no seat will do.

The documents called this defended.

## Cause

A peer downloaded and held whatever state its tip named, even if its own step gave another, and one member can make a tip. Signed cards and musters would not
cure that: one invitation admits any number of keys, so a member can be most of the deciders of an honest round. Only the voters are counted by invitation.

## Fix

Seals are followed as before. What is guarded is the three ways in which a peer comes by a state (`runtime/witnesses.rs`, `replica/origin.rs`):

- **A step** is taken only with an update within the charter's limit.
- **A download** is held only if hashes link it to an anchored head or floor, or to states that enough voters say they hold: its *witnesses*.
  [history.md](../../docs/history.md#whose-state) says how many are enough.
- **A copy of a checkpoint** is stored only if it is anchored, or the peer's own state descends from it by hash.

While there is a quorum of four voters or more, `export --newest` takes only the anchored head, or a state that two voters say they hold.
If it reaches just one voter it [takes that one's word](hang-743-newest-export-with-one-dialable-voter.md), and if it reaches none it is unguarded.

A voter prevotes only a head that its state descends from by hash. It is a witness only to a state that it has stepped to from one that had witnesses.

*Why that holds.* Take the first honest voter to hold some state. It had no two witnesses and no anchor for it, so it stepped there. By induction every state that an
honest peer holds follows from the first by updates within the limit.

*Why it does not hang.* A peer demands two witnesses only while a quorum is on one state, and one only while a quorum of witnesses is in touch. Either way the voters can make
an anchor from states that pass. Meanwhile they stay away from branches that do not. An earlier trial demanded two throughout, and voters that a member had scattered never anchored again.

## Tests

`crates/protocol/tests/hostile/sieges.rs`: the first two ways on ten seeds, and eight sieges of a minute on three seeds each, after which the swarm must save again. All ten fail
with the guard off and the check of the update taken out. Three more tests there guard against hangs. Large states, which are stepped in place, were not attacked.
The two tests in `crates/protocol/src/client/tests/witnesses.rs` failed before their rule.

## Cost

One new message (wire 17). A download of the newest state waits for the next anchor, about a second. With no fresh anchor, six voters are asked each second, and it waits up to 2 s for their answers.
Once an anchor is 12 s old, the voters all ask each other every second, until there is another or they have been out of touch for 10 s.
After a cut of under 24 s, a branch that no voter was on loses to the voters', however long it is. On the smaller side of a cut, a download may wait until the anchor is stale.

Simulated epochs an hour, one run each, at cc74701 and with the first draft of the rule: partition-heal 163.8 and 163.8, death-mid-round 262.0 and 261.8, village 182.9 and 182.6, five-donors 230.9 and 231.1.
Of 200 storms with every added fault the same two failed before and after, and of 200 with wrong steps none.
In five-donors catching up took 7.3 s both times. Where only one voter can be dialled nobody asks: those few bytes on its uplink made two marginal seeds late, and bought nothing.

Honest swarms pay where most voters fall behind together and only one has gone on. In the simulator, with the guard off and on:

- With one dialable voter, stragglers wait until the anchor is stale. The slowest took 5 s without the guard, and 12 or 25 s with it (two seeds).
- Four slow voters slept for 8 s, and a fast fifth closed an epoch every 0.3 s alone. In four seeds of six its branch, which used to win, now lost: 193 epochs, none of them
  backed. It runs on until the others close an epoch, which cost 568 with slower ones. After a sleep of 12 or 16 s it loses with or without the guard.
  What might cure both: a peer with a guard seals nothing in a round that lacks a quorum. That was not tried.

## Attacks

**Broken, and mended.** A member with no vote kept everybody's addresses out of the rosters, so a newcomer knew of no voter to ask. The member then stopped the anchors, and the newcomer adopted its weights,
with all voters in touch. Peers now also learn those addresses from the voters' hails. `a_member_without_a_vote_cannot_impose_its_weights_on_a_newcomer_by_keeping_the_voters_addresses_from_it` failed before.

**Held.** Simulated swarms of 400M and 150M in place, fast epochs, thin links, restarts of all but one, and four minutes without a quorum, on two seeds each with the guard off and on:
nobody was left behind, and saving went on, at the cost above. On real processes `partition`, `turnover`, `rollback` and `recover` held (seed 41).
By reading: a testimony counts only from a voter's own connection, a peer keeps one for each voter, and a question draws one answer of the same size. So many keys gain nothing.
The same holds for the address in a hail, so no member can forge or replay one for a voter.

## What is left

- **A voter can scatter the others.** It gives each a sound step on a branch of its own, and stops the anchors. After 24 s one witness is enough, and it is one.
  The expected failure is `a_voter_cannot_impose_its_weights_on_voters_that_it_has_scattered`. Sending the voters back to the anchored head does not cure that: a leader
  can anchor a head that they have all left, and then nobody has its state. Two other fixes were tried, and are told of below.
- **Any member can still lead peers into a round of its own**, stall the run, and seal updates within the limit there, which they apply ([HOLE 11](hole-11-lies-within-the-limits.md)). The expected failures are
  `a_visitor_that_is_first_with_a_true_seal_cannot_make_a_peer_follow_its_own` and `a_peers_host_cannot_lure_it_into_a_round_of_its_own_and_seal_there`.
- **A newcomer that has met only the member adopts its weights** once the anchor is stale. A rule against that [stranded honest peers](late-760-straggler-that-has-met-no-voter.md), and was undone.
  The expected failure is `a_member_without_a_vote_cannot_impose_its_weights_on_a_newcomer_that_has_met_only_it`.
- Read from the code, and not tried: nothing is guarded with fewer than four voters, or once the anchor is stale if fewer than two honest voters can be dialled, or for a newcomer that has met one voter
  and no second, or whose link the member keeps so full that their answers take over 2 s. A false seal uses up a state that is stepped in place. A voter that then goes back
  to an old state on its disk is no witness until the next anchor, and if two fifths do so the guard falls.
  Two hostile voters are witnesses to anything. `recover` asks for no witnesses, and nor does `export --newest` if no peer in reach says that there is a quorum.

Invite strangers with `--no-vote`, watch the loss, and export checkpoints. Afterwards, revoke the member and use `swarmstep rollback`.

## A fix for scattered voters that is not in the tree

A voter kept the anchored head's state and the last two heads that it had prevoted, and prevoted no head that it had not kept. While a quorum had stayed in touch, two witnesses were demanded however the voters were scattered,
and one that was alone for 5 s went back to the head. To tell that from a real cut, where one witness was still enough, voters asked each other as soon as their rounds were silent.

It stopped the attack, also by a voter that leads the anchors. None of 600 storms failed, before or after. 1,000 honest swarms with short random cuts were backed again as soon as before (median 5.2 s for 5.1 s), and lost 189 unbacked epochs for 56.

It was left out because, on top of LATE 13's fix, `a_swarm_whose_only_owners_have_thin_downlinks_stays_together` failed with one muster. Why was not traced. It also does nothing for states of 512 MB or more,
and lets a hostile leader stop the anchors for good, by having a head anchored that no scattered voter has kept.

That trial also showed an older hang, [HANG 33](hang-33-voters-drawn-to-a-branch-without-witnesses.md).

## Stepping only to a seal that a quorum has

This was tried at aca1f257, and is not in the tree either. Each voter told the dialable voters of every new tip. While its guard was two, it stepped only to a seal that was anchored, that two witnesses held, or that a quorum had.

It stopped the attack of the expected failure on all three seeds, and the other sieges that were run still held. It was left out for these reasons.

- Six tests in `left_branches.rs`, which guard against lost epochs, could no longer set up their case: epochs that are backed while a holder is cut off.
- By reading, voters on the smaller side of a cut take no step until their guard falls, which takes half a minute. One that cannot be dialled never hears a quorum, so in every epoch it steps only after two dialable ones have.
- By reading, to have a seal binds nobody. The voter can show a seal to a quorum, give its update to one of them, draw the rest to a longer branch, and so scatter them one by one. Only a lock would end that, which means an anchor before every step.
- It needs a new field on the wire. Both attacks that lure a peer into a round still worked, since it guards states and not tips.

Demanding a witness from every peer without a vote, whatever its guard, was tried too. It failed `the_only_holder_of_the_head_has_its_minute_though_a_long_rounds_roster_lists_it_while_it_is_away`.
