# WRONG 723: a peer's last line called an unbacked epoch backed

**Fixed.**

## How it showed

An independent check of a record of real peers found it at aca1f257. A trainer that was cut off printed `epoch 52, not backed, saved 10`, and as it left `epoch 71, saved 10`. A bare epoch means that it is backed.

## Cause

The line left out "not backed" once the peer had stopped.

## Fix

It says that whenever `backed` is false.

## Tests

`an_epoch_is_told_with_what_is_saved_and_whether_it_is_backed`, in `crates/watch/src/narrator.rs`.

## Cost

The last line says "not backed" also if the epoch was backed while the peer ran.
