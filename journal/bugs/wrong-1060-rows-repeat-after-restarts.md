# WRONG 1060: trainers that restarted used rows again, and left others out

**Fixed.** That is, from version 3003 on.

## How it showed

At c82c81d5, three trainers each restarted after every twentieth of a pass. Only 61 to 65% of that pass's rows were distinct.

## Cause

A peer knew only the seals that it had seen in this life.

## Fix

Each seal has [the unused rows](../row-leases.md), and who is to use them.

## Tests

`crates/protocol/tests/hostile/passes.rs`, and on real peers `test_trainers_that_restart_and_newcomers_use_nearly_every_row_once`, in `python/tests/test_passes.py`.

## Cost

A stored seal is about 20 bytes longer for each member.
