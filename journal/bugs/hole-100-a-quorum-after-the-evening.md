# HOLE 100: after one evening, one volunteer's machines are a quorum

**Narrowed.** No evening gives one volunteer a second place. The handovers after an order do not remember that four invitations have voted together.

**What a user can do.** Give further machines `--no-vote` invitations.

## How it showed

An independent test of the history found it. Four invitations had met, and two left in good order. All three machines of one volunteer were then seated beside the first peer, and saved by themselves behind a cut.

## Cause

Only the list of voters itself remembered that four had met. Once it had followed the leavers down, the rule for a new run applied again.

## Fix

The log's earlier handovers are the memory (`AnchorLog::shares_places_fairly`). After four invitations, a further machine is seated only to make up three voters, beside another invitation's. Leaders and the steward keep to that, and so do `recover` and `rollback` if that leaves three voters, and voters check it.
That still left one volunteer two places of three, so the others waited when its machines were cut off. From version 3003 [four voters never become fewer](../the-pin.md), so the leavers keep their places.
The price is that two volunteers who are left save nothing, however many machines they have ([HANG 24](hang-24-absent-invitations-keep-seats.md)).

## Tests

`once_four_invitations_have_voted_the_evening_gives_none_of_them_a_second_place`, in `crates/lab/tests/shared_invitations.rs`, and `once_four_invitations_have_voted_the_organiser_gives_none_of_them_a_quorum…`.

## What is left

An order begins a log that has no earlier handovers, so if it names fewer than four invitations, further machines are seated as in a new run. To carry the memory over takes a new signed form of order.
**No test reproduces it.**
