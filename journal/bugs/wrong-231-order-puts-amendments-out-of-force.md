# WRONG 231: a forced recovery puts confirmed amendments out of force

**Fixed.** An order brings the key's amendments, and goes beyond the epochs of those that had begun. Where nothing shows whether one had, the command asks.

## How it showed

A second independent test of the organiser's tools found it. `--lr 0.125` was confirmed at epoch 87. An order for peers that had been off since epoch 10 said that amendments stay in force, and the run stepped at 1.

## Cause

The list was delivered, but waited for epoch 87 again. The order knew only the epochs of the peers in reach.

A first fix left three cases, two of which an independent test of it showed: a change that was confirmed ahead by `--from`, one that 31daad28 had confirmed, and a key that is offline.

## Fix

`amend` notes each anchored seal's list and epoch in `amendments-confirmed`, and an order's `reached` is at least that epoch. A proposer skips to any amendment that the order had reached.

For a later amendment there are two runs that the survivors cannot tell apart: the others were lost before its epoch, or after. To begin it at once would end a run whose `--end --from 5000` was far off.
So if a quorum may have gone on without the peers in reach, the command names each such amendment, and orders nothing until `--reached EPOCH` says how far the run had come.

It takes the list from the key's folder, from the peers, and from `--dir`. `sign` puts an offline key's list into its answer, and the waiting command delivers it.

## Tests

In crates/cli/tests/organiser/amendments.rs: `a_rollback_keeps_in_force_what_had_begun_and_delivers_nothing_that_was_only_signed`,
`a_recovery_asks_whether_a_scheduled_amendment_had_begun_among_those_who_are_lost` and `an_offline_keys_order_brings_the_amendments_that_the_peers_have_missed`.

## Cost, and what is left

A forced order needs `--reached` in any run with a change still to come. If only an offline key knows of that change, the refusal comes after the first signature.
A backup of the folder knows nothing of later amendments. If the peers have missed those too, no trace of them is left, so [the command asks](wrong-610-backups-order-loses-an-amendment.md).

## Attacks

In an independent test, `--reached` with an offline key held. It also found [WRONG 541](wrong-541-order-brings-an-unpasted-amendment.md).
