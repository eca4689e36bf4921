# HANG 4: voters who left during a long epoch were not replaced

**Narrowed.** Voters are replaced if they leave one by one, quit together in good order, or cannot write their votes. Three cases are left, and each
could be mended only by letting the log fork.

**What a user can do.** Stop the machines together, and not one at a time. Once saving has stopped, run `recover`.

## How it showed

The review of b89677d found it.
Half of 32 peers quit, one every 15 s, during one epoch. Anchors went on listing them until there was no quorum, and nothing was ever saved again.
The same came of six of twelve who quit together, and of five of twelve whose disks filled one by one.

## Cause

A voter kept its place while it was in the round's roster, and a round was begun again only for newcomers. One that quit looked like one that was cut off.

## Fix

- The swarm's proposer also begins the round again when an eighth of the voters are in its roster and not present, and no seal is near
  (`verdict::needs_upkeep`). The next anchor then hands over as usual.
- It does so at once, whatever has been uploaded, when [no voter is left to spare](../clubs.md#what-changed).
- A voter that is asked to leave signs a **resignation** (`finality/resignations.rs`), and goes on voting until its leader lets it go, but trains no more and tells no epoch. If the rest are a
  quorum, that takes a quarter of a second. If not, it stays to vote for a handover to the rest and to any other peers that may vote.
- That handover is made only if those who stay are a quorum of the next voters (`Voters::succeed_without`), and the leader has just heard from them. So with fewer than three staying, or if all resign
  within 1.5 s of each other, the voters stay as they are. Three voters may become two, since all three were needed anyway. They never become one.
- A voter whose writes have failed or hung for 15 s resigns too, and is seated again once its disk works, or [withdraws](hang-25-resignation-never-withdrawn.md) if it still has its place.

A resignation is no vote, and makes no quorum smaller. The handover is an ordinary anchor, so it does not matter on what disk a leaver comes back.
A signed leave that a successor could use *later* would be unsound: four of twelve could use eight leaves, while those eight start again behind a cut.

## Tests

`crates/lab/tests/resignations.rs`; `saving_goes_on_when_half_of_the_voters_quit_together`; and in `copies.rs` `voters_whose_disks_fill_one_by_one_are_replaced` and
`voters_who_leave_during_a_long_epoch_are_replaced_so_that_it_is_saved`. The models `succession` and `handovers` have resignations.
The case `half-leave` of the check from outside holds. The lab's checker no longer excuses a quorum that was lost to quits alone while three voters stayed.

## Cost

More handovers and more branches where epochs take minutes. A voter takes up to half a second longer to leave, about 2 s if it is needed, and 4 s if nobody answers it.
That comes out of the 8 s in which `swarmstep join` stores its state. There is one new message.
Three peers that may vote and stay while all the others quit together now become the quorum, as they always did if the others left one by one.

## Attacks

In the simulator: nine of twelve quit 0.1 to 4 s apart; all 32 voters quit at once beside six other peers; seven of twelve resigned, and came back behind a cut on the same and on older disks;
and swarms were switched off at once, within 1.5 s, and slowly, and restarted with a bare quorum.

A second attack broke it: **the votes were handed to the dead.** A voter that had been killed had not resigned, and so counted as one who stays. If three died as the
rest were switched off, or one had long been dead and two stayed, no restart had a quorum, though it had before resignations. The leader now counts only those who have reported
within 1.5 s: `voters_who_die_as_the_swarm_is_switched_off_are_not_handed_its_votes` and `a_voter_that_has_long_been_dead_does_not_make_up_a_quorum_of_successors`.

These held: rolling restarts of 2 to 12 voters; three becoming two with a cut at five moments of the handover and two old disks; nine of twelve quitting while the other three
were cut off or killed at six moments, and three came back on old disks; and the models. Replays and hostile leaders were only read for: a resignation names one life and one
handover, and so one run and one order, and a peer keeps at most one for each voter. The three arguments below were checked, and stand.

## What is left

A run that has [a steward](../steward.md) gets past the cases of one of two and one of three, and their tests pass, as long as that peer stays on.

The peers warn in each of these cases, and the organiser can run `swarmstep recover`. Keep four or more voters online from the start, and to switch a swarm off, stop all its machines together.

- **One of two voters quits,** and those who come later are never seated: `saving_begins_though_the_first_volunteer_has_quit`. To seat them, the other must be able to decide
  with only newcomers beside it. Whatever lets it do so is on its disk, so a snapshot of that disk could seat other newcomers, and start a second history.
  The model shows it: `a_resignation_that_left_one_voter_would_let_its_old_disk_fork_the_log`. Likewise the last two of four or more do not go on alone, so that any quorum can start again.
- **One of three voters is back with an empty folder:** `saving_goes_on_when_one_of_three_voters_is_back_with_an_empty_folder`. Nobody can tell it from a second machine under the invitation of a voter that is only away.
  So whatever the rule, A and B could go on with a new machine for C, and behind a cut B and C with a new one for A. The two sets share only B, and one old disk or liar would fork the log, where three voters now bear two.
  The model shows that for the narrowest rule, one marked stand-in in each certificate: `new_machines_in_the_places_of_absent_voters_would_let_one_old_disk_of_three_fork_the_log`. With no old disk and no liar that rule is sound.
- **A swarm that is switched off slowly restarts with any quorum of its last voters, who are four,** and not with those who left first:
  `a_swarm_that_is_switched_off_one_by_one_restarts_with_the_two_thirds_that_left_first`. The last four cannot know whether the eight have left for good. If they go on saving, the eight know
  nothing of it, and would lose it by starting alone. So either the voters shrink, or saving ends for good once two fifths have left with no successor, which is how this bug first showed. They shrink.

**Three liars that stay while all the others quit become the quorum,** though 32 voters otherwise bear seven. Nothing tells them from three honest peers who stay, and who must be able to go on.
Likewise a lying leader can hand the votes of a swarm that is being switched off to three dead voters, since only the leader checks that they are there. Both need `recover`.
The expected failure of the second is `a_leader_cannot_hand_the_votes_of_a_swarm_that_is_being_switched_off_to_the_dead`, in `crates/protocol/tests/hostile/handovers.rs`.

Voters that vanish without a word are [LIMIT 3](no-complete-fix.md). So are those who quit while they are cut off, or whose handover takes over 4 s, as it does if [most of those who stay are behind](wrong-05-backed-epoch-discarded.md#cost), and two fifths whose disks fill within half a minute, until some have room.
The expected failures are `saving_goes_on_when_two_fifths_of_the_voters_quit_while_they_are_cut_off` and `saving_goes_on_when_the_disks_of_two_fifths_of_the_voters_fill_together`. A handover that takes too long has none.

In a club, two friends who vanish within seconds can leave the steward unpinned. [Two of twelve simulated months](../clubs.md) then went for weeks without a save. That has no test either.
Two of four or five voters are a lost quorum, and the steward could pin itself afterwards only by a warrant. Of four it would have no signer to spare, so one snapshot could fork the log. Of five it would have one, but then every `recover` would need the steward again, as [before the pin](../the-pin.md#what-it-gains-and-costs). It was not built.
