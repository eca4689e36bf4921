# WRONG 8: `export` calls an older checkpoint the newest

**Fixed.** It says "the newest" only when it has confirmed, during the visit, that nothing later was saved before it was asked.

## How it showed

The review of b89677d found it.
Just behind a cut, `export` wrote epoch 20 as "the newest saved checkpoint" after 30 was saved. `--offline` called a state "the newest on
this disk" when the journal beside it was up to 16 epochs further.

## Cause

Any anchor under 24 s old was taken to show the present floor. `--offline` looked only at the states that it could read.

## Fix

The floor is confirmed if every quorum has a voter who answers and has no open vote on it, or by an anchor that was made at least 4 s after the visit
began. `export` waits for either, 16 s at most, and otherwise says that a newer checkpoint may exist. `--newest` says "the newest" only if no
peer in reach is further on. `--offline` says so only if no state or update on the disk is of a later epoch, and otherwise says how to use the journal.

## Tests

`behind_a_cut_a_fresh_anchor_does_not_show_that_nothing_newer_is_saved` and the test of an anchor's age in
`crates/protocol/src/client/tests/in_time.rs`; `a_stored_state_that_the_journal_is_ahead_of_is_not_called_the_newest` in `crates/cli/tests/organiser/export.rs`.

## Cost

Up to 16 s more for an export that reaches too few of the voters.

## Attacks

Exports from a sleeper alone, with the quorum gone, just after a rollback, and from a folder that had missed one: none said "the newest" falsely.
The tests fail without the voters' word, without the anchor's age, and without the allowance for its delay.
