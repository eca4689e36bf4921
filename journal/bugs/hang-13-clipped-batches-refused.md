# HANG 13: batches that were clipped to the limit were refused once summed

**Fixed.** The limit on a pile allows for rounding.

## How it showed

The review of b89677d found it.
With `clip_grad_value_` at a `gradient_limit` of 0.1, no batch was dropped and no epoch closed.

## Cause

Seven times 0.1 is 0.70000005 in `f32`, and the pile's limit was 0.7.

## Fix

`Charter::limit_for` has 1% of room, and one `f32::EPSILON` more for each sample of the target, which covers the worst rounding.

## Tests

`batches_that_are_each_at_the_limit_are_within_it_when_piled_up` in `crates/protocol/src/tests/contribution.rs`.

## Cost

A hostile member's gradient may be 1.4% over the limit at a target of 32,768. Each honest batch is still held to the limit itself.

## Attacks

Piles of batches at the limit were added up in `f32` to four times the target, for 39 limits from 1.7e-6 to 1,000, batches of 1 to 1,000 and targets of 1 to 2^20.
None was over `limit_for`. This was not tried through the codecs or from Python.
