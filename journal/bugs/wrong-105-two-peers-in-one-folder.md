# WRONG 105: with `lock` deleted, two peers share a key and back two histories

**Fixed.** The folder itself is locked too.

## How it showed

An independent test of disk faults found it. Once the file `lock` had been deleted, a second peer started in a running peer's folder. Each was the sole voter, and 14 epochs were called backed with two states.

## Cause

A new `lock` was made if there was none, and the running peer never looked again.

## Fix

A peer locks the folder as well as the file (`disk/lock.rs`). Before it writes a mark or a vote it checks that the path still leads to that folder. If not it locks the new one, and writes neither while another peer has it.

## Tests

`no_two_peers_write_one_folder_though_its_lock_file_or_the_whole_of_it_is_deleted`, in `crates/node/src/disk/tests/mod.rs`.

## What is left

Windows and some network mounts cannot lock a folder, and have only the file.
