# WRONG 151: an interrupted list is never invited

**Fixed.** The same command finishes the job.

## How it showed

An independent test of the organiser's tools found it. After Ctrl-C it said "Nobody is left to invite", and none of 300 invitations existed.

## Cause

Names are listed before their invitations are written, so that each can be revoked. Nothing recorded the writing.

## Fix

New names are in the file `unsent` from before they are listed until their invitations are written, and a list takes those for new. A closed pipe is an error.

## Tests

`a_list_whose_invitations_were_never_written_is_invited_by_the_same_command` in crates/cli/tests/invitations.rs.
