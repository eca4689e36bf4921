# LATE 305: a held-out loss that is reported just before leaving reaches nobody

**Fixed.** It is sent as the peer leaves.

## How it showed

An independent test of the operator's tools found it at 31daad28.
A loop reported the finished model's loss and left. None of four dashboards showed it.

## Cause

Evaluations are signed and sent once a second, and not on leaving (`crates/node/src/net/evaluations.rs`).

## Fix

A peer that has reported signs its last report, and sends it on up to 16 links, before it closes them.

## Tests

`test_a_held_out_loss_that_is_reported_just_before_leaving_reaches_the_others`, in `python/tests/test_watching.py`.
