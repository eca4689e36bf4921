# WRONG 1061: a reboot of the first peer left a hole in `credit` for good

**Fixed.**

## How it showed

At c82c81d5 the first peer was off for 30 s. Its `credit` never counted those epochs, though four other peers had their seals.

## Cause

A peer that came back fetched a state, and no seal from before that.

## Fix

It [fetches the missing seals](../missing-seals.md) from the others' logs.

## Tests

`peers_that_were_away_fetch_the_seals_that_they_missed_and_credit_every_epoch`, in `crates/cli/tests/organiser/counts.rs`.

## Cost

A hole stays while no peer in reach has its last seal.
