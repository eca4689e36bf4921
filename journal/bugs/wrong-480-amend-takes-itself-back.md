# WRONG 480: an `amend` that is run twice takes itself back

**Fixed.** The second run signs nothing.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. `amend --lr 1 --from N` was to end a spell at a lower rate. Run again after Ctrl-C, it withdrew itself and said "Confirmed", and the rate never returned.

## Cause

To name the value that would hold without an amendment takes that back. Here that was the amendment's own value.

## Fix

A command takes amendments back only if one of them differs from all that it names. `--withdraw` takes back any.

## Tests

`a_command_that_is_run_twice_does_not_take_itself_back`, in `crates/cli/src/amend/tests.rs`.
