# LATE 56: a crowd of newcomers takes longer than a minute

**Narrowed.** Newcomers that cannot be dialled now pass a large state on to each other. That halves the wait, and still misses the minute.

## How it showed

The simulator's [uneven swarms](../uneven-swarms.md) showed it. Ten undialable newcomers join three peers, whose uplinks need 139 s to give each a state of 520 MB. The last was in step after 154 s, though five of them had 300 Mbit/s to spare.

## Cause

Holes were punched only to members of the roster, and a newcomer has no seat until it has caught up.

## Fix

A dialable donor of a large state introduces each undialable newcomer to three others (`transfer/blob/neighbours.rs`). A peer that is catching up takes whoever it has punched a hole to as a donor.
In that scenario the last download now takes 85 s. Introducing each to all nine gave 90 s. Both are of one seed, and neither was run on real processes.

## Tests

`a_crowd_that_punches_holes_is_in_step_sooner_than_the_dialable_uplinks_alone_allow`, in `crates/lab/tests/uneven.rs`.

## Cost

Each such introduction is a QUIC handshake. A newcomer uploads parts of the state.

## What is left

The minute is still missed there, mostly by the newcomers with slow uplinks. Why was not traced. Where no hole can be punched, the uplinks in reach cannot carry that many states in a minute. Two tests in the same file are expected to fail.
