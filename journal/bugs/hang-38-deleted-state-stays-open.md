# HANG 38: a restarted peer with frozen tensors keeps a deleted state file open, and can fill a small disk

**Fixed.**

## How it showed

A tester of the core found it at c20566d and at bec331a, on three real processes whose model has frozen tensors. One voter has room for 1.7 states more than it uses, which is enough until it is killed and started again.
It loads a state, stores a later one and deletes the first, but keeps that file open. Less than one state's room is left, so its mark fails and it tells no epoch. Nothing was backed again, in three runs of three. Nothing was lost.

On a roomy disk it costs one state's room, which `du` does not show.

## Cause

The chunks of a loaded state referred to its file, even once they were in memory (`Page::recall` in `crates/node/src/disk/page.rs`). A step hands those of frozen tensors on as they are, so they kept the file for as long as the process ran.

## Fix

A chunk that is read into memory lets go of the state's file. It remembers only a copy on the shelf.

## Test

`a_deleted_state_gives_its_room_back_though_a_chunk_of_it_stays_in_memory`, in `crates/node/src/disk/tests/mod.rs`.

## Cost

Such a chunk is written to the shelf if it must leave memory again, as any other is.
