# HANG 135: the dialable voters keep leaving for a branch that has no witness in reach

**Open.** No fix has been tried.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
In seed 196000444, all four dialable peers slept for 35 s, and the others each trained alone. No anchor then came for 229 s, and for 358 s in one of 20 other seeds of that scenario. It has shown only in the simulator.

## Cause

`shuns` counts a voter that is still at an ancestor of every branch as a witness, and `admits` does not (`replica/origin.rs`). A refusal is forgotten at each new seal.

## Tests

**No test reproduces it.** The seed shows it only at 31daad28, and 100 seeds of a like scenario did not on later code.

## What is left

Count only witnesses beyond where the branches part, and remember a refusal by branch.
