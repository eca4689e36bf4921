# WRONG 302: `status` of a backup shows the live peer

**Fixed.** A peer's answer counts only for the folder whose lock it holds.

## How it showed

An independent test of the operator's tools found it at 31daad28.
A running peer's folder was copied. `status` of the copy, whose newest state was of epoch 5, said that it was running and had saved epoch 25.

## Cause

`status` follows the copied `status.port`, and checks only the peer's key (`crates/watch/src/folder.rs`).

## Fix

Once a peer with that key has answered, `status` and `dashboard` check that the folder is locked. No copy is, even one by hard links.
A mark of the folder in `status.port` was ruled out, since peers of older releases write none.

## Tests

`status_of_a_copy_does_not_show_the_peer_that_runs_in_the_original`, in `crates/cli/tests/organiser/files.rs`.

## Cost

The check holds a copy's lock for some microseconds. A peer that starts in the copy just then is refused.
