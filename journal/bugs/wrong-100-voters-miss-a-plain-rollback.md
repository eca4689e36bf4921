# WRONG 100: voters who missed a plain rollback answer from the undone state

**Fixed.** Found by an independent test of clients' records.

## How it showed

Three of seven voters were rolled back with no `--force`, and saved. The other four came back alone, and gave an undone epoch as their first answer.

## Cause

The rule of WRONG 49 had gone into warrants only.

## Fix

Without `--force`, `rollback` needs a quorum, or else signers as for a warrant: the absent could not confirm a round, and those present are blocking without any one of them. It checks that again after the prompt.
Voters who cannot be dialled count as present if they report to a leader, and the order names them.

## Test

`a_rollback_by_one_voter_takes_force_and_keeps_a_copy_from_which_an_emptied_peer_goes_on`, in `crates/cli/tests/organiser/orders.rs`.

## Cost, and what is left

With `--force` this is LIMIT 12, and the command says so.
