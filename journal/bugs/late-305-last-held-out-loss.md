# LATE 305: a held-out loss that is reported just before leaving reaches nobody

**Open.** No fix has been tried.

## How it showed

An independent test of the operator's tools found it at 31daad28.
A loop reported the finished model's loss and left. None of four dashboards showed it.

## Cause

Evaluations are signed and sent once a second, and not on leaving (`crates/node/src/net/evaluations.rs`).

## Tests

[Its script](../../outside/bugs/open/late_305_last_held_out_loss_reaches_nobody.py) is expected to fail.

## What is left

Sign it, record it and send it on all links when the peer leaves.
