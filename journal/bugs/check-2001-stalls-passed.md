# CHECK 2001: the checker allowed an epoch hours

**Fixed.** While a large state is being downloaded, an epoch is held to the run's own pace.

## How it showed

A test of the system's limits, by a model, found it. The runs of [HANG 2000](hang-2000-thin-downlinks-stop-the-round.md) passed, though no epoch closed for minutes. Among 200 peers the bound was 12,400 s.

## Cause

The only bound allowed for four updates for each peer over the slowest link, and for one peer stepping the whole state.

## Fix

Where the state has 512 MB and twenty updates' bytes, and a peer is catching up, a second bound holds (`crates/lab/src/check/progress.rs`). From when steady peers have offered the target, an epoch may take three times the median of the last five, or 30 s.
It has a minute more if a downloader's link can carry the state in a minute, and another if a member met a fault in those five epochs.

## Tests

`crates/lab/src/check/tests/progress.rs`.

## Cost

None. Small states, large updates and a run's first six epochs keep the old bound.
