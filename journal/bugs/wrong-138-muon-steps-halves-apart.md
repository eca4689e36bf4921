# WRONG 138: Muon takes a matrix that a shard's end cuts for two

**Open.** No fix has been tried.

## How it showed

An independent test of the step found it at 31daad28.
24 equal matrices got the same gradient. At width 200, six took a step up to 45% off Muon's.

## Cause

A shard ends at a chunk's end (`crates/tensor/src/owner/shard.rs`), and each piece is orthogonalised by itself.

## Tests

[Its script](../../outside/bugs/open/wrong_138_muon_steps_halves_of_a_matrix_apart.py) is expected to fail.

## What is left

Pad shards to a chunk's end, in new runs.
