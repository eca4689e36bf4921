# WRONG 144: `amend` confirms a rate that the steps do not use

**Fixed.** The epoch is chosen after the prompt, and Confirmed is said only if the values are in force.

## How it showed

An independent test of the organiser's tools found it. A change that was set for epoch 36 began while `amend --lr 0.125` waited at its prompt. The command said "since epoch 36, lr is 0.125", and the steps were at 0.5.

## Cause

Amendments apply in the order of the epochs that they name, and that epoch was fixed before the prompt. The command checked only that a seal had its list.

## Fix

After the answer the command asks the swarm again, and signs the same changes for the epoch that is next by then. An offline signature or a slow delivery can still be overtaken. The command then fails, and says
which change to give again. The lists of `amend` and `audit` call such a change overtaken.

Ordering by onset was ruled out. A rollback gives all later amendments one onset, so the order, and with it a confirmed value, would change there.

## Tests

`a_change_that_is_agreed_to_late_is_for_the_epoch_after_that_and_one_that_is_delivered_too_late_is_not_confirmed` in crates/cli/src/amend/tests.rs, and the random commands there.
