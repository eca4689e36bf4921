# LATE 105: after a plain end, `amend --close` is refused

**Fixed.** Found by an independent test of the saved history.

## How it showed

A run's schedule ended, and its trainers left. `amend --close` was refused for want of a quorum, and the first peer stayed.

## Cause

Every amendment needed a quorum at work, and the last voter to leave stays on the list.

## Fix

With no quorum, `--close` is signed and handed to the peers in reach if they have ended at the anchored head, and have all the amendments and orders that the folder has signed. Nothing else could have let the run go on.
A peer whose end is anchored then leaves without waiting for an anchor.

## Test

`a_run_whose_voters_have_gone_at_its_end_is_closed_without_them`, in `crates/cli/tests/organiser/amendments.rs`.

## Cost, and what is left

With the key offline, or from a copy of its folder, the command cannot know what has been signed, and still needs a quorum.
