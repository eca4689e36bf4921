# HANG 4: voters who left during a long epoch were not replaced

**Narrowed.** Voters who leave one by one are replaced whether or not epochs close. The other ways in which saving ends are not changed by this.

## How it showed

Half of 32 peers quit, one every 15 s, during one epoch. Anchors went on listing them until there was no quorum, and nothing was ever saved again.

## Cause

A voter keeps its place while it is in the round's roster, and a round was begun again only for newcomers.

## Fix

The swarm's proposer also begins the round again when an eighth of the voters are in its roster and not present, and no seal is near
(`verdict::needs_upkeep`). The next anchor then hands over as usual.

## Tests

`voters_who_leave_during_a_long_epoch_are_replaced_so_that_it_is_saved`, in `crates/lab/tests/copies.rs`.

## Cost

More handovers and more branches where epochs take minutes. A swarm that is switched off one machine at a time after its training
has ended now shrinks its voters to the last four, as one that trains always did.

## Attacks

Twelve voters were switched off in good order, and eight came back, in the simulator. If all had quit at once, any eight went on. If they had quit 20 s apart,
only three of the last four would do, whether or not the swarm was training. And voters whose disks filled one by one were not replaced. Neither is mended: see below.

## What is left

A quorum is still lost if two fifths of the voters go within some 15 s, or if one of three or fewer quits or is emptied. The peers warn,
and the organiser can run `swarmstep recover`.

Three such cases could be mended, and each has an expected failure in `crates/lab/tests/known_issues.rs`:

- The first volunteer quits in good order, and the six who come later are never seated: `saving_begins_though_the_first_volunteer_has_quit`.
- One of three voters comes back at once with an empty folder: `saving_goes_on_when_one_of_three_voters_is_back_with_an_empty_folder`.
- Six of twelve quit together in good order: `saving_goes_on_when_half_of_the_voters_quit_together`.

A voter is its peer key (`anchor/voters.rs`), an empty folder has a new key, and one that quits looks like one that is cut off. Two fixes are proposed, and neither was tried:

- A voter that leaves in good order signs that a live successor may take its place. With no successor the voters must stay as they are, so that any quorum of them can
  restart a swarm that was switched off. They must never shrink back to one, whose old disk would be a quorum.
- A new key under a voter's invitation casts that voter's marked vote. That is unsound if the old machine was only off, so it needs the models.

Until then, keep four or more voters online from the start, and stop them one at a time. Voters that vanish without a word are [LIMIT 3](no-complete-fix.md).

Two more have expected failures in `crates/lab/tests/copies.rs`:

- **A swarm that is switched off slowly needs three of its last four machines to restart,** or else `swarmstep recover`:
  `a_swarm_that_is_switched_off_one_by_one_restarts_with_the_two_thirds_that_left_first`. While the last few can save by themselves, those who left first must not
  be able to. So either the voters shrink, or saving ends when two fifths have left with no successor. To switch a swarm off, stop all its machines together.
- **A voter that is online and cannot write its votes keeps its place:** `voters_whose_disks_fill_one_by_one_are_replaced`. With two fifths of the disks full, however slowly
  they filled, nothing is saved until some have room. Stopping such a peer while there is still a quorum frees its place.
