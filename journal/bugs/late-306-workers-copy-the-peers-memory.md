# LATE 306: a loader's workers keep a second copy of the peer's memory

**Fixed.**

## How it showed

An independent test of the clients found it at 31daad28.
With 20M parameters under AdamW, the second pass's worker held 1 GB, where the first's held 94 MB.

## Cause

A fork inherits the node's heap, and keeps each old page as the node overwrites it.

## Fix

The allocator notes each block of `f32` values of 32 kB or more in a table that has no lock (`crates/node/src/allocator/inherited.rs`). A child that PyTorch's loader has forked gives up those blocks' pages, and the freed ones.
The codecs' tables may be among them, so such a worker refuses to make a peer. Any other child may make one, and so keeps all that it has inherited. This is for Linux, since workers are not forked elsewhere.

| option | why not |
| --- | --- |
| Mark each block so that no fork inherits it | Two of the kernel's 65,000 mappings for each chunk |
| An arena for chunks that no fork inherits | Their size depends on the model, and sums are no chunks |
| Persistent workers by default | A data set's changes would no longer reach them, and they would still keep the first state |

## Tests

In [its script](../../outside/bugs/open/late_306_loaders_workers_keep_a_copy_of_the_peers_memory.py), which failed before and must now pass, the second pass's worker holds 106 MB, and the first's 98.
`test_a_loaders_worker_cannot_be_a_peer_since_it_has_given_up_the_codecs_tables` has the refusal.

## Cost

A table of 1 MB, and an atomic exchange when such a block is made or freed. That was not timed.
