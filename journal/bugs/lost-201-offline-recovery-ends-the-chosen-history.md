# LOST 201: a recovery with the key offline ends the history that was chosen

**Fixed.** Found by an independent test of the operator's tools.

## How it showed

A run had two histories. `recover --force --offline` named a peer of one with `--peer`, and was given the folder of a peer of the other. The order kept the folder's history, and ended the named one.

## Cause

A visit begins with the log on its own disk, so the named peer's was the rival. Nothing told it which peer had been named.

## Fix

If a visit finds two histories and a peer was named, the command begins again. It takes that peer's whole log before it calls at any other, and says so.

## Test

`orders_of_two_folders_that_know_nothing_of_each_other_lose_nothing_until_a_third_names_the_history_to_keep`, in `crates/cli/tests/organiser/backups.rs`.
