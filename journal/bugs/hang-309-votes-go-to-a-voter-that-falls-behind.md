# HANG 309: a voter that gets no updates stalls the rounds, and is handed a quarter of the votes

**Fixed.** An owner that takes nothing is replaced in the second round too, and no voters are unseated in favour of one that is stuck.

## How it showed

A test of HANG 22 failed, and its author moved the fourth invitation's arrival to a later moment. An independent review of the changed tests refused
that, and asked for the old arrival with the demand that saving goes on. It did not.

Ten machines of three invitations vote. One stops getting updates, and a fourth invitation comes 20 s later. Two machines then go to sleep. Eight of
eleven were in step, four voted, and nothing was saved for a minute.

It was filed as a regression, since twenty seeds passed at 31daad28 and none at 70c15226. But that harness ignores its seed once it is given invitations, so those were one play each.
Who has which role follows from the charter's hash, and 9727211f put the version into the charter. With version 3002 the unmended code passed again.

## Cause

There were two.

1. A peer that has stalled on one chunk is sent no more. If it owned a chunk of the second round, its feeder so never sent a first part, and never began to time it. With only one chunk
   to send, the feeder had no other owner to compare it with either. Nobody complained, and each such round stood still for about 50 s.
2. Meanwhile the voter was only one epoch behind, and so said that it was able to vote. The handover to four counted on it.

## Fix

1. Such an owner is called stuck once it has owed any acknowledgement for twice the usual patience (`Feeder::stuck`).
2. A voter that has lacked the anchored head for 3 s tells its leader, with the message that witnesses use. A handover that unseats able voters does not count it (`Leader::could_anchor`).

The second alone kept eight voters, and still saved nothing for a minute.

## Tests

`saving_goes_on_if_the_fourth_invitation_comes_while_a_voter_that_gets_no_updates_has_its_seat` has its timing as before. It now plays each version of the charter, and also demands that more than four vote.

## Cost, and what is left

A fourth invitation waits for its vote while one of the four is stuck. A voter that gets stuck after the handover leaves three with none to spare, as any fault among four does.
