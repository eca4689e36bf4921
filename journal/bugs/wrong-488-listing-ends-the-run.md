# WRONG 488: `amend` with no change delivers an end that was never pasted

**Fixed.** It asks first.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. An offline `--end` was signed and never pasted, and `sign --abandon` said that this needed nothing. A later listing of the settings ended the run.

## Cause

`amend` with no change delivers all that is signed, and the folder did not note that `sign` had left the delivery to the organiser.

## Fix

`sign` notes that in `amendments-carried`. If no peer has that list, `amend` with no change delivers it only after a "yes". `sign --abandon` says how to give it up.

## Tests

`a_listing_delivers_what_an_offline_key_has_signed_only_if_it_is_told_to`, in `crates/cli/tests/organiser/amendments.rs`.
