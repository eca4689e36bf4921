# WRONG 619: `export`, `invite` and `audit` each say a small false thing

**Fixed.** All three.

## How it showed

An independent test of the operator's tools found them.

1. `export --epoch` called a saved checkpoint unconfirmed, if only the folder's own disk had it.
2. An `invite --out` that could not write left the name listed as invited, so a list then left it out.
3. `audit` printed control characters in the run's name.

## Cause

1. The state was struck from the disk's list before it was described.
2. One name, unlike a list, was listed before the file was tried.
3. The name was printed raw.

## Fix

The state is described first. The file is tried first, and the name counts as unsent until it is written. Control characters print as spaces.

## Tests

`an_older_checkpoint_is_called_saved_though_only_the_folders_own_disk_has_it`, `an_invitation_that_cannot_be_written_is_not_listed` and `an_audit_prints_no_control_character_of_the_runs_name`, in `crates/cli/tests`.
