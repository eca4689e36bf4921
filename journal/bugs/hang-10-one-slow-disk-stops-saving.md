# HANG 10: one slow disk among three holders stopped the saving

**Fixed.** A slow disk stores checkpoints that the others are sure to keep.

## How it showed

The review of b89677d found it.
With three voters, of whom one took longer to write a state than the run took to make the next, nothing was saved for as long as that lasted.

## Cause

The slow holder worked off a queue of old checkpoints. The others reported only their three newest, so no three had one in common.

## Fix

A holder measures how many checkpoints come due during a write. If that is two or more twice running, it stores only every 4th, 16th,
64th or 256th, whichever leaves it time. Every holder keeps and reports its newest of each of those (`storage/stride.rs`).

## Tests

`three_voters_go_on_saving_when_only_one_disk_is_slower_than_the_checkpoints`, in `crates/lab/tests/copies.rs`.

## Cost

While the saving depends on a slow disk, saves are up to four of its writes apart. A report names up to eight checkpoints, and not four.

## Attacks

In the simulator: one, two and three slow disks of three, two of four and five of seven, at two speeds of training and with two seeds each. No promise was broken,
and saves were never more than 14 s apart.
