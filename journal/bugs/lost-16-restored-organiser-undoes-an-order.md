# LOST 16: from a restored organiser's folder, `recover` says that nothing saved is lost, and loses it

**Fixed.** [An order names what it supersedes](../superseding-orders.md), and no clock is read. The rest of this page is about the earlier rules, which only narrowed it.

## How it showed

A tester of the operator's tools found it. Two of four voters were off during a recovery, after which the run saved as far as epoch 85. The organiser's folder was
restored from the backup that `init` advises, and only those two were on. `recover --yes` printed "Nothing that is known to be saved is lost", and gave up 41 saved epochs.
If the first order was a rollback, what that had undone came back too.

## Cause

An order needs no quorum, so no number of voters can show that there has been none. [LOST 3](lost-03-recover-gives-up-unsaid.md) goes by the folder's list of
orders for that, and a backup's list is short without showing it.

## Fix

The folder has a file, `original`, that says where it was written, as [the vote file](lost-07-old-disks-vote.md) does, and names the last order. It is written anew with each
change to a list. So it is out of place in a copy, and in a folder that a backup has been put over. `recover`, `rollback` and `sign` then say
**AN EARLIER ORDER MAY BE UNDONE**, and refuse without `--force`.

The doubt ends with the first order that the copy signs, which outranks the forgotten ones. For a folder that was only moved, `swarmstep claim` ends it.

An order's era is a time in seconds, and three rules for it have been tried.

1. The signer's clock. The same tester restored a folder on a machine whose clock was an hour behind. The new order lost to the forgotten one when its peers came back, with 51 epochs that had been saved since.
2. **The rule in force:** a copy's era is 2³² seconds, or 136 years, ahead of its clock. At first each later era was then the last plus one, and a second tester of the operator's tools had two folders give two orders
   one era, which split the run. So any folder that knows of such an era now has the lead too.
3. No lead, and the middle one of the clocks of the order's voters and the organiser's machine. That mended all that the second tester had found, and was undone. A third tester lost 35 to 65 saved epochs
   to one machine's wrong clock, in five runs of five: often only one or two voters can be dialled, and one shares the organiser's machine. An order for a key that is offline was also dated too early.

A fourth tester found at 69f08a4 that rule 2 still gave two orders one era, with both clocks right. An earlier order had been signed on a clock that was an hour fast, so for that hour every folder signed its era plus one.
Now a clock that is behind the last era is put forward in steps of 4,096 s until it is past that (`era_at` in `crates/node/src/office.rs`). Two orders then share an era only if their clocks
show the same second, or are an exact number of steps apart.

## Tests

`crates/cli/tests/organiser/backups.rs`: a recovery and a rollback among peers that missed an order, four ways to put a backup back, a folder that is renamed or claimed, a clock that is behind, and two folders that sign in turn,
also after an order on a fast clock. `era_at` has unit tests.
The reproduction is `lost_16_restored_organiser.py` (at c82c81d5).

## Attacks

At cdce093 a tester signed from two folders after an order on a clock that was an hour fast. The orders got different eras, the later won, and the run became one history by itself.

## Cost

One more file, synced with each invitation, revocation and order. A folder that is moved to another disk must be claimed, and so must one from before this change.
On a file system that keeps neither numbers nor times of birth for its files, every order takes `--force`.
Once a copy has signed, a folder that takes itself for the original outranks that order only if it, or a peer in reach, knows of an order with the lead.
An era that was put forward is up to 68 minutes later than it need be, and for that long outranks the orders of a folder that does not know of it.

## What is left

Two copies of the key can split the run. Nothing is lost until the organiser chooses a history.

At 5a969e5 this was left:

**A folder that has not moved cannot tell that it is out of date.** So it is if its copy has signed an order meanwhile, if its whole disk was put back from a snapshot,
or if a backup was claimed. Among peers that have all missed the order, it undoes that without a word. Neither they nor the folder have any trace of the order, and
a backup is read just as a copy is, so a witness like the first peer's would be set off by every backup. The only sure rule is to make every order take `--force`, which would then mean nothing.
The expected failure is `a_folder_that_was_left_behind_knows_that_its_copy_may_have_signed_an_order`.

**Between two copies the clocks still decide.** If the forgotten order had the lead too, a copy whose clock is behind it signs an order that
loses to it, with all that is saved meanwhile. Two copies of one backup differ in nothing but their clocks. The expected failure is
`a_backup_outranks_another_copys_order_on_a_clock_that_is_an_hour_behind`. Set the clock before you sign from a backup.

**After an order on a fast clock, the earlier of two folders' orders can win**, if it was put forward by one step more than the later. The run does not split, but what was saved under the later is lost.
Eras in whole seconds leave no room to order the two: that would take a finer unit for every era, which has not been tried. The expected failure is `of_two_orders_after_one_on_a_fast_clock_the_later_outranks_the_other`.

**An original that is used after its copy can lose to the copy's earlier order.** The second tester lost 35 saved epochs so, with all clocks right. The expected failure is
`so_it_does_if_the_peers_in_reach_have_never_had_an_order_of_the_copy`. This came with the lead, and no rule ends both it and the bug that the lead mends. In both, the copy's clock shows an earlier time than the original's,
and neither knows of the other's order. If that clock is right the original must win, and if it is behind the copy must. We keep the lead, since restoring a backup is what the guide advises, and using two folders is not.

Sign from one folder only. Delete `original` in any other before you use it, and after going back to a snapshot.
