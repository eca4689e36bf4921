# WRONG 45: `export` advised waiting for a save that cannot come

**Fixed.** With fewer than three voters, `export` says that saving takes three.

## How it showed

A tester of the operator's tools found it at 0e61a4b, on real processes. The run had one voter, and all other peers were invited with `--no-vote`. `export` said that no checkpoint is saved yet, and to wait.

## Cause

A checkpoint is saved once three voters hold it. The visitor counted peers, whether they may vote or not.

## Fix

It counts the voters too (`crates/protocol/src/client/visitor/choice.rs`), and `export` advises starting peers that may vote, or `--newest`.

## Tests

`export_does_not_advise_waiting_for_a_save_that_too_few_voters_cannot_make`, in `crates/cli/tests/organiser/export.rs`, failed before.

## Attacks

A second tester, at 034e984, ran `export` with one, two and three voters beside peers that may not vote. The count and the advice were right.

## Cost

In a run's first seconds, before its peers have become voters, `export` gives that advice although waiting would do.
