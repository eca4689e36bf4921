# LOST 105: epochs are backed on journals that are deleted or rotted

**A limit.** A damaged journal is replayed up to the damage, and the rest is computed again. `backed` no longer says that a disk has the epoch ([one-promise-about-disks](../one-promise-about-disks.md)), and what follows describes the code up to c82c81d5. What holds is in `a_holder_replays_its_journal_up_to_the_first_update_that_is_missing_or_damaged`.

## How it showed

An independent test of earlier leads found it. The updates of three running holders were deleted. Later epochs were called backed for over a minute, and a blackout then lost 90 of them.

## Cause

What a holder reported as synced went by its memory. Only states were listed and read again.

## Fix

Before each update is stored, the last stored state and this life's earlier updates are checked (`disk/journal_check.rs`). A miss fails that write, so the peer warns and stores its state whole.

| | is found |
| --- | --- |
| a file that is gone, or has another length or time of writing | at once |
| rot in a state of up to 16 MB, or in updates of up to 16 MB together | at once: they are read from the disk each time |
| rot in larger ones | when the reading gets there, at 1 MB a second |

## Tests

They are in that file: `an_update_that_is_deleted_or_rots…`, `rot_in_a_journal_of_some_megabytes_fails_the_very_next_check` and `so_does_a_write_to_a_journal_of_any_size`.

## Cost

Up to 32 MB are read for each epoch, and each update is read back once to note its hash. A program that only touches a large state's file makes the peer store its state anew.

## What is left

Rot in a larger journal counts until the reading gets there: `so_does_rot_in_a_journal_of_any_size` is expected to fail. Reading gigabytes for each epoch would leave a home disk ever further behind, so that nothing was backed.
No check can see rot that comes after it, and while no epoch closes, nothing is checked.
