# WRONG 310: an interrupted `amend` is called done

**Open.** No fix has been tried.

## How it showed

An independent test of the organiser's tools found it, and 31daad28 has it too. `amend --end` got Ctrl-C between signing and delivery. Run again, it said that the run had those settings already, and the run trained on.

## Cause

The forecast of the settings includes what is signed and not delivered, and a command that changes nothing stops before it delivers that (`crates/cli/src/amend.rs`).

## Tests

[Its script](../../outside/bugs/open/wrong_310_interrupted_amend_is_called_done.py) is expected to fail.

## What is left

Deliver what is pending in that case too, as `amend` with no change does.
