# LOST 105: epochs are backed on journals that are deleted or rotted

**Narrowed.** No update counts as synced after an earlier one has been deleted, or once its rot has been found.

## How it showed

An independent test of earlier leads found it. The updates of three running holders were deleted. Later epochs were called backed for over a minute, and a blackout then lost 90 of them.

## Cause

What a holder reported as synced went by its memory. Only states were listed and read again.

## Fix

Before each update is stored, the files of this life's earlier ones are looked for, and read through in turn at 1 MB a second (`disk/journal_check.rs`). A miss fails that write, so the peer warns and stores its state whole.
Each update is also read back once, to note its hash.

## Tests

`an_update_that_is_deleted_or_rots_fails_one_check_unless_the_peer_has_deleted_it`, in that file.

## What is left

Rot counts until the reading gets there, as it does for states. While no epoch closes, nothing is checked.
