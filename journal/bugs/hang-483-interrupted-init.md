# HANG 483: an interrupted `init` leaves a first peer without weights

**Fixed.** The first peer's folder gets its name only when it is whole, and the same command finishes it.

## How it showed

A reading of each command for what an interruption leaves found it. After a full disk or Ctrl-C while the weights were written, `first-peer` could be started, though the run had no state to begin from. `init` refused to run again.

## Cause

The folder was filled under its final name, with the weights last.

## Fix

It is filled as `first-peer.unfinished`. If that is there, and the recipe and the peers are those that were signed, `init` fills it again under the same key. A copy of the organiser's folder does not, since two first voters would split the run.

## Tests

`an_init_that_fails_leaves_no_first_peer_and_is_finished_by_the_same_command`, in `crates/cli/tests/organiser/files.rs`.

## What is left

If it stops during its first few small files, `init` asks for a new folder. It deletes nothing, and nothing has been made that could be used.

## Attacks

An independent test killed `init` at each of its 39 syncs. From the twelfth on, the run was whole after a second `init`. [A job with random first weights](hang-540-init-with-random-weights.md) could not be finished.
