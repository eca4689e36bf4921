# WRONG 521: `export` trusts a voter that is in doubt

**Fixed.** It took a snapshot of the first peer's whole disk, as [LOST 7](lost-07-old-disks-vote.md) does. Nothing saved was lost.

## How it showed

An independent test of the fix for LOST 7 found it, and 07173f4d has it too. The first peer went back to a snapshot from an evening with two voters, and warned that it awaited a claim.
`export` called epoch 5 "the newest saved checkpoint", though epoch 30 was saved on peers that were off.

## Cause

A voter in doubt fails every read, but goes on making anchors. A visitor makes no read, and takes a fresh anchor for proof (`crates/protocol/src/client/visitor/mod.rs`).

## Fix

A voter in doubt tells a visitor neither its anchor's age nor that it has no vote open. The log shows which voters could have gone on alone, and the visitor calls a floor the newest only if each of those has given one of the two proofs itself.
The anchor stays fresh, so `amend` still works. The same word decides whether `export` says that nothing is saved, and whether `revoke` says who the voters are.

## Tests

`a_voter_that_awaits_a_claim_is_no_proof_of_what_is_saved`, in `crates/cli/tests/organiser/export.rs`, and the finder's script (`outside/bugs/open/wrong_521_export_trusts_a_voter_in_doubt.py` at c82c81d5).

## Cost

No message has changed, but the voter and the command must both have the fix. If such a voter cannot be dialled, `export` waits up to 16 s and then says that a newer checkpoint may exist.
