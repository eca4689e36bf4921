# WRONG 301: with Muon, `clip_norm` counts the codec's noise

**Open.** No fix has been tried.

## How it showed

An independent test of clients' records under faults found it at 31daad28.
With two trainers, a mean gradient at 0.95 of `clip_norm` was multiplied by 0.91 under `factored`, and by 0.47 under `factored-1of64`.

## Cause

Keepers measure the decoded mean, which has the noise in it (`crates/node/src/driver/optimizing.rs`).

## Tests

[Its script](../../outside/bugs/open/wrong_301_codecs_noise_is_clipped_with_the_gradient.py) is expected to fail.

## What is left

Subtract the noise that the formats' variances lead one to expect.
