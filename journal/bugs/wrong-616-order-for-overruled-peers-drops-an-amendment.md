# WRONG 616: an order for overruled peers drops an amendment that was confirmed offline

**Fixed.** Peers that have missed an order are taken to be behind, even if they are at work.

## How it showed

An independent test of the operator's tools found it. Two of eight peers were recovered by force, and confirmed `--lr 0.125` with the key offline. They left and the six returned. After `rollback --force` the run stepped at 1.

## Cause

The waiting command used the amendments in the answer only if many voters were away, since it could not know of the missed order. With the key's own folder, a quorum at work was taken to have all that was confirmed, though it had been overruled.

## Fix

The answer says whether the peers have missed an order or a warrant, and one rule decides for both ways of signing. It may then [ask for `--pasted`](wrong-541-order-brings-an-unpasted-amendment.md) and `--reached`.

## Tests

`an_offline_keys_order_for_overruled_peers_does_not_drop_what_the_others_have_confirmed`, in `crates/cli/tests/organiser/amendments.rs`.
