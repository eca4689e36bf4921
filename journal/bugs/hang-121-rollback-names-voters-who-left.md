# HANG 121: `rollback` gives the votes to those who left during its prompt

**Fixed.** Found by an independent test of the saved history.

## How it showed

Three of four voters were replaced during the prompt. The order named the old four, and a swarm that had been saving waited for a quorum.

## Cause

The second look did not ask whether the order's voters were still there.

## Fix

It refuses unless a quorum of them has been heard since, and so does the look before the delivery. That holds for a forced recovery too.

## Test

`a_draft_does_not_hold_once_its_voters_have_been_replaced`, in `crates/protocol/tests/hostile/rollbacks.rs`.
