# HOLE 100: after one evening, one volunteer's machines are a quorum

**Narrowed.** Handovers, warrants and orders remember that four invitations have voted together. The handovers after an order do not.

## How it showed

An independent test of the history found it. Four invitations had met, and two left in good order. All three machines of one volunteer were then seated beside the first peer, and saved by themselves behind a cut.

## Cause

Only the list of voters itself remembered that four had met. Once it had followed the leavers down, the rule for a new run applied again.

## Fix

The log's earlier handovers are the memory (`AnchorLog::shares_places_fairly`). After four invitations, a further machine is seated only to make up three voters, beside another invitation's. Leaders and the steward keep to that, and so do `recover` and `rollback` if that leaves three voters, and voters check it.
A run with few volunteers online then has three voters, all of whom are needed, where it had more.

## Tests

`once_four_invitations_have_voted_the_evening_gives_none_of_them_a_quorum`, in `crates/lab/tests/shared_invitations.rs`, and `once_four_invitations_have_voted_the_organiser_gives_none_of_them_a_quorum…`.

## What is left

An order begins a log that has no earlier handovers, so further machines are then seated as in a new run. To carry the memory over takes a new signed form of order.
With two places of three, that volunteer can save nothing alone, but the others wait if both machines are cut off. To seat only one would stop all saving while two invitations are online.
