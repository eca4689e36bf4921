# HANG 2002: one peer with no cap and a thin uplink gets all the summing

**Fixed.** Peers with a monthly cap are spared only while the others can carry the round.

## How it showed

An independent test of the volunteers' commands, by a model, found it. Four quick peers had a cap, and a friend joined with none and 1 Mbit/s. The run fell from over 130 epochs in 90 s to one or two, and a newcomer needed over two minutes.

## Cause

A capped peer told an uplink of zero whenever its group had any server with no cap. Askers passed it over whenever any other donor sent anything.

## Fix

A capped peer is spared only if the uncapped servers have half the uplink of the capped ones, or can give every member an update in half the time that an epoch is open (`types/plan.rs`). Each peer decides that for itself, so no message changes.
A straggler passes capped donors over only if the others' uplinks can bring it all in a minute (`transfer/blob/ordering.rs`).

Simulated, that club's median epoch fell from 16.3 s to 2.6, and its newcomer's wait from over 100 s to 2.

## Tests

`one_friend_with_no_cap_and_a_thin_uplink_neither_sets_the_pace_nor_keeps_a_newcomer_waiting`, in `crates/lab/tests/caps.rs`.

## Cost

In such a club capped peers send more, within their caps.
