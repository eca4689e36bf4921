# WRONG 163: a sole decider that errs alike twice seals a wrong state

**Narrowed.** From version 3002 on, another member checks a sole decider's step, if one can within a second.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
In seed 1000000106 with `--wrong-steps`, two dialable peers were left, so there was one decider. It sealed a miscalculated state. It has shown only in the simulator.

## Cause

A sole decider steps twice and compares, and that machine erred alike both times.

## Fix

Up to two other members take the step before the seal, and tell the decider what they get (`commit/checkers.rs`). It proposes once one agrees. If only another result comes, it begins the round again and stands back in line.

## Tests

`a_sole_decider_seals_no_state_that_it_has_miscalculated_alike_twice`, in `crates/lab/tests/wrong_steps.rs`.

## Cost

Where at most two peers can be dialled, an epoch takes up to a second longer. Beside a large state the checkers step twice.

Of only two peers, neither can tell which is wrong. So no epoch closes while either of them miscalculates.

## What is left

A decider that is alone, or whose checkers are over a second behind it, still has only its own two results. To wait for them in full would put the slowest links' downloads into every epoch.
`a_lone_peer_seals_no_state_that_it_has_miscalculated_alike_twice` is expected to fail.
