# HANG 2265: an owner that withheld its sum from the round's leader was never replaced

**Fixed.** The test of [HANG 2](hang-02-owner-never-sums.md) showed it, once version 3004 had changed who gets which role.

## How it showed

One owner of seven signed its sum and never sent it on. Three rounds were given up after 40 s each, and four epochs closed in three minutes.

## Cause

A sender is blamed once two owners of the second round have lacked its sum. The first is replaced to get the second. But the leader never replaces itself, so where it had that chunk no second witness came.

## Fix

The leader believes its own lack (`Sum::bar_silent_owners`).

## Test

`an_owner_that_signs_its_sum_and_never_sends_it_on_is_replaced`, in `crates/protocol/tests/hostile/roles.rs`, is unchanged.

## Cost

A leader that loses what it has acknowledged takes a sound sender's chunks for that round.
