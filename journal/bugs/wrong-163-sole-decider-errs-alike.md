# WRONG 163: a sole decider that errs alike twice seals a wrong state

**A limit.** Another member checks a sole decider's step. A machine that has nobody to check it cannot know that it errs alike twice.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
In seed 1000000106 with `--wrong-steps`, two dialable peers were left, so there was one decider. It sealed a miscalculated state. It has shown only in the simulator.

## Cause

A sole decider steps twice and compares, and that machine erred alike both times.

## Fix

Up to two other members take the step before the seal, and tell the decider what they get (`commit/checkers.rs`). It proposes once one agrees. If only another result comes, it begins the round again and stands back in line.
From version 3003 on, a checker that is still fetching the update says so, and the decider waits for as long as it gets further.

## Tests

`a_sole_decider_seals_no_state_that_it_has_miscalculated_alike_twice`, in `crates/lab/tests/wrong_steps.rs`,
and the tests in `crates/protocol/tests/hostile/wrong_steps.rs`.

## Cost

Where at most two peers can be dialled, each seal waits for the quicker checker's download and step. So the faster of their links sets the pace. Beside a large state the checkers step twice.

Of only two peers, neither can tell which is wrong. So no epoch closes while either of them miscalculates.

## What is left

The decider waits for 10 s, a second for each 25 MB of the update, and the time to send that twice. After each chunk that a checker gets it waits as long again, and 30 s at least. If it is alone, or no checker gets a chunk or answers in that time, it has only its own two results.
A wait with no end would let one silent member stop the run. One that lies about its download can hold a seal for that long twice over for each chunk.
With only 10 s for a chunk, one that was sent twice over a thin link ended the wait, and the wrong state was sealed.
We also tried a wait as long as the round had taken. But a round that follows a dispute takes no time, and sealed the wrong state.
