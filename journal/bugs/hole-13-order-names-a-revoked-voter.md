# HOLE 13: `recover`, `rollback` and `sign` make a revoked volunteer a voter

**Fixed.** No order is signed that names a voter whom the organiser's folder has revoked.

## How it showed

A tester of the operator's tools found it. A peer was off when it was revoked, and later it alone was on. `rollback`, from the folder that had revoked it, made it the
only voter and said "In effect". So did `recover`. When the others came back they put it out before they heard of the order, and went on with all that was to be undone.

## Cause

A visitor learnt revocations only from a peer's folder and from the peers that answered. The organiser's folder keeps them as a list of names, which only `invite` read.

## Fix

- `recover` and `rollback` give their visitor every revocation in that list. It then takes neither a state nor a voter from a revoked peer.
- The key signs no order with a voter in that list, not even with `--force`. That covers `sign`, and a revocation that is made while the command waits for its answer.

## Tests

`no_order_names_a_voter_whom_the_folder_has_revoked_though_no_peer_in_reach_has_heard_of_that`, in `crates/cli/tests/organiser/orders.rs`.
The reproduction is `hole_13_revoked_voter.py` (at c82c81d5).

## Cost

A revocation that was signed and never delivered is now spread by these commands, as any peer would spread it. A run cannot be recovered from revoked peers
alone: invite one of them again first. A folder from a backup may lack a revocation, which is [LOST 16](lost-16-restored-organiser-undoes-an-order.md): it says so, and takes `--force`.
So does one whose [list alone is old or missing](hole-14-invitations-from-a-backup.md).
If many voters are away, it [asks before it names a voter whose revocation it may have forgotten](hole-14-invitations-from-a-backup.md#where-no-peer-can-say).
