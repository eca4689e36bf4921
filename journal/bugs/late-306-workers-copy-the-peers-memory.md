# LATE 306: a loader's workers keep a second copy of the peer's memory

**Open.** No fix has been tried.

**What a user can do.** Give `persistent_workers=True`.

## How it showed

An independent test of the clients found it at 31daad28.
With 20M parameters under AdamW, the second pass's worker held 1 GB, where the first's held 94 MB.

## Cause

A fork inherits the node's heap, and keeps each old page as the node overwrites it.

## Tests

[Its script](../../outside/bugs/open/late_306_loaders_workers_keep_a_copy_of_the_peers_memory.py) is expected to fail.

## What is left

Map chunks and sums so that a fork does not inherit them. The allocator alone cannot do that safely: it does not know which blocks a child may still read, and marking each would use up the kernel's count of mappings.
