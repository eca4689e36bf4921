# WRONG 310: an interrupted `amend` is called done

**Fixed.** Run again, it delivers what was signed, and waits for the quorum.

## How it showed

An independent test of the organiser's tools found it, and 31daad28 has it too. `amend --end` got Ctrl-C between signing and delivery. Run again, it said that the run had those settings already, and the run trained on.

## Cause

The forecast of the settings includes what is signed and not delivered, and a command that changes nothing stops before it delivers that (`crates/cli/src/amend.rs`).

## Fix

If the command would sign just what is signed and not yet sealed, or asks for settings that this gives, it signs nothing and goes on to the delivery. So a cool-down is not signed twice either.
If it refuses its options for another reason, it names each amendment that is not confirmed.

## Tests

`an_amendment_that_was_signed_and_not_delivered_is_finished_by_the_same_command`, in `crates/cli/tests/organiser/amendments.rs`.
Every command in `crates/cli/src/amend/tests.rs`, the seeded random ones too, is also repeated between its signature and its delivery.
