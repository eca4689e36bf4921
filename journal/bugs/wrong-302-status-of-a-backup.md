# WRONG 302: `status` of a backup shows the live peer

**Open.** No fix has been tried.

## How it showed

An independent test of the operator's tools found it at 31daad28.
A running peer's folder was copied. `status` of the copy, whose newest state was of epoch 5, said that it was running and had saved epoch 25.

## Cause

`status` follows the copied `status.port`, and checks only the peer's key (`crates/watch/src/folder.rs`).

## Tests

[Its script](../../outside/bugs/open/wrong_302_status_of_a_backup_shows_the_live_peer.py) is expected to fail.

## What is left

Compare the folder's identity too.
