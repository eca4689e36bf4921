# WRONG 720: a restart took sound epochs out of a volunteer's counts, and out of `audit` and `credit`

**Fixed.**

## How it showed

An independent check of a record of real peers found it at aca1f257. A trainer with an old state on its disk was killed and started again, over 16 view changes after it had stored that. `samples_counted` fell from 1,088 to 16, though nothing was discarded.
Until such a peer had logged a newer seal, `audit` and `credit` called all its later epochs abandoned.

## Cause

A start logs the seal of the stored state. The ledger and the audit took any seal that the newest lineage did not include for a change of branch, and a lineage keeps only 16 branches before the head. A stored state of a lost branch did the same at any age.

## Fix

After a start, the ledger takes no seal below the epoch at which it was. The audit does not go back to an earlier epoch's seal that is older than the lineage remembers.

That left a restart from a state of a lost branch, after which `credit` showed that branch. Passing over every seal that was logged before would misread a peer that really goes back to a branch.
So a state from the disk is now logged only once the peer announces it, or goes on from it.

## Tests

`a_restart_from_a_state_of_a_forgotten_or_a_lost_branch_takes_nothing_back`, in `crates/node/src/status/tests.rs`, and the restart in `an_audit_refuses_a_changed_chain_and_reports_a_torn_or_thinned_one`, in `crates/cli/tests/faults/audit.rs`.
For the lost branch, `a_state_from_the_disk_is_logged_only_once_the_peer_goes_on_from_it`, in `crates/protocol/src/replica/tests.rs`.

## Cost

A restarted peer whose branch has lost shows that until it is at its old epoch on the winning one, whose earlier epochs it leaves out as missed. Counts that were wiped do not come back. `audit` still has them.
