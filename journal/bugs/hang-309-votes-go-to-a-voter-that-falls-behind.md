# HANG 309: the votes go to four of whom one is about to fall behind

**Open.** No fix has been tried.

## How it showed

A test of HANG 22 failed, and its author moved the fourth invitation's arrival to a later moment. An independent review of the changed tests refused
that, and asked for the old arrival with the demand that saving goes on. It does not.

Ten machines of three invitations vote. One stops getting updates, and a fourth invitation comes 20 s later. Two machines then go to sleep. Eight of
eleven are in step, four vote, and nothing is saved for a minute. Saving goes on once everybody is back.

**It is a regression.** With seeds 0 to 19, the test below passes every time at 31daad28, and fails every time at 70c15226.

## Cause

As read: the voter is only one epoch behind when the fourth invitation comes, so it can still vote, and the handover to four goes ahead. It then falls
further behind, and the four have none to spare.

## Tests

`saving_goes_on_if_the_fourth_invitation_comes_while_a_voter_that_gets_no_updates_has_its_seat` is expected to fail.

## What is left

Find the commit, which is no later than 2974543a, and hand over only to four who keep up.
