# LOST 16: from a restored organiser's folder, `recover` says that nothing saved is lost, and loses it

**Narrowed.** An organiser's folder knows that it is a copy. It then promises nothing, and signs its first order only with `--force`.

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

At first that order's era was the time in seconds. The same tester then restored a folder on a machine whose clock was an hour behind. The new order lost to the
forgotten one when its peers came back, with 51 epochs that had been saved since. So a copy's era is now 2³² seconds, or 136 years, ahead of its clock.

## Tests

`crates/cli/tests/organiser/backups.rs`: a recovery and a rollback among peers that missed an order, four ways to put a backup back, a folder that is renamed or claimed, and a clock that is behind.
The reproduction is `lost_16_restored_organiser.py`.

## Cost

One more file, synced with each invitation, revocation and order. A folder that is moved to another disk must be claimed, and so must one from before this change.
On a file system that keeps neither numbers nor times of birth for its files, every order takes `--force`.
Once a copy has signed, a folder that takes itself for the original outranks that order only if a peer in reach has it.

## What is left

**A folder that has not moved cannot tell that it is out of date.** So it is if its copy has signed an order meanwhile, if its whole disk was put back from a snapshot,
or if a backup was claimed. Among peers that have all missed the order, it undoes that without a word. Neither they nor the folder have any trace of the order, and
a backup is read just as a copy is, so a witness like the first peer's would be set off by every backup. The only sure rule is to make every order take `--force`, which would then mean nothing.
The expected failure is `a_folder_that_was_left_behind_knows_that_its_copy_may_have_signed_an_order`.

**Between two copies the clocks still decide.** If the forgotten order was signed by a copy too, or by a folder that once was one, a copy whose clock is behind it signs an order that
loses to it, with all that is saved meanwhile. Two copies of one backup differ in nothing but their clocks. The expected failure is
`a_backup_outranks_another_copys_order_on_a_clock_that_is_an_hour_behind`. Set the clock before you sign from a backup.

**Once a copy has signed, the clock no longer orders the eras of folders that take themselves for the original.** That came with the 136 years' lead: such a folder's next era is
just the last one plus one. A second tester of the operator's tools showed two results, with two folders in use and all clocks right. Neither happened with eras from the clock.

- The copy and the original each recovered among different peers, with no warning, and both orders got one era. The run had two histories until a third order.
- The copy gave a rollback that only some peers got. The original later recovered among the others, and said that nothing saved was lost. When the first peers came back,
  the earlier order won, and 35 saved epochs were gone.

The remedy that the tester proposed for the first is for `Office::approve` to add the lead whenever an era that it knows has it. That has not been tried. Both come from a
folder that cannot tell that it is out of date, and have no expected failure besides that one's.

Sign from one folder only. Delete `original` in any other before you use it, and after going back to a snapshot.
