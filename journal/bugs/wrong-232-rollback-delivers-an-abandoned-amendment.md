# WRONG 232: a rollback delivers an abandoned amendment unsaid

**Fixed.** Beside a working quorum an order brings only what was confirmed. Otherwise it names the rest before it asks.

## How it showed

A second independent test of the organiser's tools found it. `--lr 8` was signed and never pasted. A later `rollback` put it in force without a word.

## Cause

Every order and warrant delivered the last list that the key had signed.

## Fix

A quorum at work has every confirmed amendment, so nothing unconfirmed is brought. Without one, a signed list may have been confirmed out of the folder's sight, so it is brought and shown.

## Tests

`a_rollback_keeps_in_force_what_had_begun_and_delivers_nothing_that_was_only_signed` in crates/cli/tests/organiser/amendments.rs.

## What is left

Without a quorum there is no option to leave it out. Amend again afterwards.
