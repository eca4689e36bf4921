# HANG 128: other files, and those whose deletion failed, count as room

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
A user kept two copies of a checkpoint in `states/`. A holder with room for ten states then filled its disk with older checkpoints, and saving ended. After 15 s of failing deletions, nine old checkpoints stayed for good.

## Cause

`Room::capacity` adds the size of every state file, and a state is forgotten as soon as its deletion is asked for.

## Tests

[Its script](../../outside/bugs/open/hang_128_foreign_files_in_states_count_as_room.py) is expected to fail.

## What is left

Count only the states that the protocol knows, and try failed deletions again.
