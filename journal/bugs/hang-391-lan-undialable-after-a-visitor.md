# HANG 391: one visitor with a public address left a whole LAN undialable

**Fixed.** The private addresses are back once it has gone.

## How it showed

An independent test of the core found it. On a campus, five peers dropped their addresses when a sixth joined. After it had left they stalled and split, and two minutes later none was dialable.

## Cause

[HANG 118's fix](hang-118-work-at-an-address-out-of-reach.md) remembered the widest address of any member for good.

## Fix

It counts only members that are connected, and for 3 s after. A housemate counts for 30 s, since it may be restarting.

## Tests

`and_is_back_once_that_member_has_gone`, in `crates/node/src/net/reach.rs`.

## Cost, and what is left

If a home's dialable peer is away for longer, its housemates train together by their private addresses, and the first roster after its return may have those.
