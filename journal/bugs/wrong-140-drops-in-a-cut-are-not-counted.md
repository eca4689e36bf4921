# WRONG 140: `batches_dropped` misses what a cut costs

**Fixed.** A peer looks its offers up in the seals that it has jumped over.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
After cuts of 9 s, four peers had 113, 100, 95 and 168 batches in no seal, and were told 80, 72, 62 and 102.

## Cause

A peer takes its offers to have counted in an epoch that it jumped over (`training/drops.rs`).

## Fix

An offer waits until the peer has its epoch's seal. Batches that were sealed on a branch are counted when the peer leaves that branch, unless a rollback undid it.

## Tests

The first three in `crates/protocol/src/tests/training.rs`.

## What is left

After so long an absence that it downloads the state, a peer may never get that seal. Its one epoch's offers then count as dropped unless it heard that epoch begin to close.
