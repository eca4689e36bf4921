# WRONG 742: naming a part of an amendment that was never pasted delivers all of it

**Fixed.** Only the same options again deliver it. A part of them is another change.

## How it showed

An independent test of this release's fixes found it. `amend --lr 0.5 --end` was signed offline, and the answer was never pasted. `amend --lr 0.5` with the key's folder then ended the run, without asking. aca1f257 does the same.

## Cause

`amend` took any options that left nothing to sign for a second try of the same command.

## Fix

It compares them with all that was never pasted. If they differ it refuses, unless `--force` gives that up.

## Tests

`a_part_of_what_was_never_pasted_does_not_take_the_rest_along`, in `crates/cli/tests/organiser/amendments.rs`.
