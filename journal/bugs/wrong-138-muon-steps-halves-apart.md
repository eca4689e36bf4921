# WRONG 138: Muon takes a matrix that a shard's end cuts for two

**Fixed.** No shard ends inside a matrix, in runs that begin with version 3002 or later.

## How it showed

An independent test of the step found it at 31daad28.
24 equal matrices got the same gradient. At width 200, six took a step up to 45% off Muon's.

## Cause

A long shard ended at the chunk's end that was nearest to a matrix's (`crates/tensor/src/owner/shard.rs`), and each piece was orthogonalised by itself.

## Fix

A shard ends only where a matrix and a chunk end together. If that makes one long, `init` tries every length of chunk down to a quarter of the usual, and not only multiples of 256.
Padding was the other way. It would have changed the flat layout that `Peer.step` takes.

## Tests

`equal_matrices_of_any_size_take_equal_steps`, in `crates/tensor/tests/owners.rs`.

## Cost, and what is left

Where sizes have no large common divisor, a shard has several matrices, and fewer keepers can share the work. For a Llama of widths 1001, 333 and 2731, the longest is a layer of seven matrices, where it was under two.
Odd sizes that never repeat can make longer shards still.

A run that began with an earlier version keeps its shards, since they are part of what was signed. Export it and begin a new run to get the fix.
