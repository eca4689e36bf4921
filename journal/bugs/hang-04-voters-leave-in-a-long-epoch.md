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

## What is left

A quorum is still lost if two fifths of the voters go within some 15 s, or if one of three or fewer quits or is emptied. The peers warn,
and the organiser can run `swarmstep recover`.
