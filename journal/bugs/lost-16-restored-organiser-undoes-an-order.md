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

An order's era is a time in seconds, and three rules for it have been tried.

1. The signer's clock. The same tester restored a folder on a machine whose clock was an hour behind. The new order lost to the forgotten one when its peers came back, with 51 epochs that had been saved since.
2. For a copy, 136 years ahead of its clock. That caused a new bug, which a second tester of the operator's tools found. From then on each folder's next era was the last plus one. Two folders gave two orders one era,
   which split the run, and the original's later order lost to the copy's earlier one, with 35 saved epochs.
3. Now it is the middle one of the clocks of the order's voters and of the machine that surveyed them. Each hello tells its sender's time, and a request carries the result to the key. The lead is gone.

## Tests

`crates/cli/tests/organiser/backups.rs`: a recovery and a rollback among peers that missed an order, four ways to put a backup back, a folder that is renamed or claimed, two folders that sign in turn, and a real `recover` whose clock is an hour off either way.
The reproduction is `lost_16_restored_organiser.py`. The testers' three scripts for the eras were run again with the third rule, and passed.

## Cost

One more file, synced with each invitation, revocation and order. A folder that is moved to another disk must be claimed, and so must one from before this change.
On a file system that keeps neither numbers nor times of birth for its files, every order takes `--force`.
A hello and a request have one more number, so the wire version is 18, and a request of an earlier version is not read.

## What is left

**A folder that has not moved cannot tell that it is out of date.** So it is if its copy has signed an order meanwhile, if its whole disk was put back from a snapshot,
or if a backup was claimed. Among peers that have all missed the order, it undoes that without a word. Neither they nor the folder have any trace of the order, and
a backup is read just as a copy is, so a witness like the first peer's would be set off by every backup. The only sure rule is to make every order take `--force`, which would then mean nothing.
The expected failure is `a_folder_that_was_left_behind_knows_that_its_copy_may_have_signed_an_order`.

**If most of those clocks are wrong, they still decide** between orders that know nothing of each other. A run in which a copy signed under the second rule keeps eras that are ahead of every clock.
Both matter only to a folder that is out of date, and have no expected failure besides that one's.

Sign from one folder only. Delete `original` in any other before you use it, and after going back to a snapshot.
