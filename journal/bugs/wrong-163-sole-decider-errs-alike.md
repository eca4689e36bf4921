# WRONG 163: a sole decider that errs alike twice seals a wrong state

**Open.** No fix has been tried.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
In seed 1000000106 with `--wrong-steps`, two dialable peers were left, so there was one decider. It sealed a miscalculated state. It has shown only in the simulator.

## Cause

A sole decider steps twice and compares, and that machine erred alike both times.

## Tests

One test is expected to fail: `a_sole_decider_seals_no_state_that_it_has_miscalculated_alike_twice`.

## What is left

Have a second member confirm a sole decider's state, where there is one.
