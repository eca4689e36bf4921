# WRONG 521: `export` trusts a voter that is in doubt

**Open.** It takes a snapshot of the first peer's whole disk, as [LOST 7](lost-07-old-disks-vote.md) does. Nothing saved is lost.

## How it showed

An independent test of the fix for LOST 7 found it, and 07173f4d has it too. The first peer went back to a snapshot from an evening with two voters, and warned that it awaited a claim.
`export` called epoch 5 "the newest saved checkpoint", though epoch 30 was saved on peers that were off.

## Cause

A voter in doubt fails every read, but goes on making anchors. A visitor makes no read, and takes a fresh anchor for proof (`crates/protocol/src/client/visitor/mod.rs`).

## Tests

`outside/bugs/open/wrong_521_export_trusts_a_voter_in_doubt.py` is expected to fail.

## What is left

No fix has been tried. The visitor would have to make the read too. A voter in doubt cannot simply call its anchor stale, since `amend` would then refuse to close the run.
