# HOLE 617: after a recovery with the key offline, a revoked volunteer gets in

**Fixed.** The answer for an order or a warrant carries the key's revocations.

## How it showed

An independent test of the operator's tools found it. A volunteer was revoked while three peers were off. The others left for good, and the three were recovered with `--offline`. She then joined, and her epochs were saved.

## Cause

With the key's own folder the command brings its revocations. An offline key's answer had only amendments.

## Fix

The waiting command delivers them first, and orders nothing unless a peer has taken them.

## Tests

`an_offline_keys_order_brings_the_revocations_that_the_peers_have_missed`, in `crates/cli/tests/organiser/orders.rs`.

## Cost

Each revocation adds some 130 letters to the answer, so beyond about 25 it must be given as a file. It holds the last 360, and `sign` says if there are more.
