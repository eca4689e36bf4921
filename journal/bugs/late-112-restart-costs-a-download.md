# LATE 112: with AdamW, a short restart can cost a download

**Fixed.**

## How it showed

An independent test of the disks found it at 31daad28.
With a state of 70 MB and updates of 0.2 MB, a restart that missed two epochs downloaded 73 MB. A second case, in which a new holder fetched a checkpoint that it had, [is mended](../everybody-journals.md#a-new-holder-downloaded-what-it-had).

## Cause

A peer's own journal stored a new base after 16 updates, even where the limit on wear had said no. That limit then stopped the updates too.

## Fix

While the limit allows no base, such a journal grows until it is as large as a state, or has 512 updates (`storage/wear.rs`).

## Test

`a_peer_that_is_no_holder_journals_every_quick_epoch_beside_a_large_frozen_base`, in `crates/protocol/src/storage/tests.rs`.

## Cost

A restart may replay up to 512 updates.
