# HANG 24: where machines shared an invitation, two quits in good order ended the saving

**Narrowed.** Until four invitations have been there at once, any three machines that stay get the votes. From then on it takes three invitations.

**What a user can do.** Invite each machine by a name of its own.

## How it showed

A tester of the fixes for HANG 4 and HANG 22 found it on real processes. The first peer, a friend and three machines of one volunteer voted. The friend quit, and 30 s later the first peer.
Nothing was saved again: "it takes 4 of the 5 voters, and this peer reaches 3". With six machines on that invitation, and one replaced every 30 s, the second replacement ended the saving.

## Cause

`Voters::succeed` made up four *invitations* with absent ones, before it seated the further machines of those that were there. So in a run of three invitations each kept
a place for ever, however many machines voted, and the quorum counted those places. They also counted towards the four that end the sharing, which was most of [HANG 22](hang-22-fourth-invitation-ends-saving.md).

## Fix

Until four invitations are there at once, the machines that are there are seated first. The absent only make up four *voters*, and one whose invitation has a place anyway is kept before another.
Once the voters have four invitations the rule is as it was: each has one place, and nobody gains a vote because others are away. Only a revocation can make them fewer again.

## Tests

`crates/lab/tests/shared_invitations.rs`. The simulator could not share an invitation, and so the fuzzer never met this. Three aimed tests failed without the fix. So did one that plays
16 random joins, quits, kills and restarts of eight machines under three to five invitations, and then switches all off. CI plays 12 seeds of it, and 288 more passed.
The model `succession` now has three machines of one invitation. It shows that the absent only make up four voters and cost no machine its place, and that four invitations never become fewer.
From outside there are the cases `three-of-one-invitation-stay` and `turnover-of-one-invitation`.

## Cost

In a run that has never had four invitations at once, one that leaves loses its place, and is seated again like a newcomer. If it comes back with others it may be only the third,
and so one volunteer keeps many votes in some runs in which it would have lost them. No message changes.

## Attacks

A second tester replaced a shared invitation's machines one by one, and played a random run of joins, quits and restarts. Both held. See also [HANG 22](hang-22-fourth-invitation-ends-saving.md#attacks).

## What is left

Before version 3003, [the steward](../steward.md) handed the votes to their machines if it was among those who stay. That was [HOLE 100](hole-100-a-quorum-after-the-evening.md).

**Once four invitations have met, saving ends if all but two of them quit,** however many machines those two have, until a third is back or the organiser runs `recover`.
One short visit of a fourth is enough. The expected failure is `saving_goes_on_when_four_invitations_have_met_and_two_stay_with_seven_machines`. To avoid it, give each machine an invitation of its own.

Counting only the invitations that are there would mend that, and was rejected. Whenever one of four restarted, a volunteer with many machines would get a quorum over the two that are in touch,
and keep it. Seating just enough machines gives one volunteer two places of four, and two liars among four can fork the log: the model's `two_faults_among_four_voters_fork_the_log`.
