# WRONG 11: `torch.set_flush_denormal(True)` gives a peer other bits

**Fixed.** A node's threads run in the standard floating-point mode.

## How it showed

The review of b89677d found it.
With two of six peers flushing, 39 epochs closed in two minutes, against 140. Their steps differed from the others' once a moment was subnormal.

## Cause

The node's threads inherited the mode of the Python thread that made them.

## Fix

The node's first thread sets the mode before it makes the others (`crates/node/src/floats.rs`), on x86-64 and on AArch64. The second has not been run.

## Tests

`test_a_peer_that_joins_while_denormals_are_flushed_still_computes_with_them` (`python/tests/test_inputs.py`), which failed before.

## Cost

One instruction of `unsafe` code for each architecture.

## Attacks

The threads that step a state were traced, and all descend from the node's first. The first reproduction was run again.
