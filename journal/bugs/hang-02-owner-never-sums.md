# HANG 2: one owner whose disk stalled stopped the whole swarm

**Fixed.** An owner that does not finish its sum, does not report its parts, or withholds its sum loses its chunks. A sole decider whose step hangs goes by its checkers.

## How it showed

The review of b89677d found it.
With a large state, owners shelve parts. One owner's write stalled, and its sum waited for it. It went on checking in, and no
epoch closed again, at 800 simulated peers too.

## Cause

Owners were barred if they were gone, forged, or took parts slowly, but never if they had all their parts and did not vouch.

## Fix

Once one owner has vouched for a set, the others have 10 s, and a second for each 25 MB that they must add up
(`Reducer::bar_overdue`). Where none has vouched nobody is barred, since all may be slow. A peer with an overdue
sum from an earlier round says that it may not own. That spares later epochs the wait, and covers a round that was given up first.

A closing round's 25 s grow by twice the host's last sum and last step, less 10 s, and by ten minutes at most (`Context::slowness`).

**An owner that reports nothing.** Senders say when all their parts were taken. An owner that has not reported them 6 s later is barred: in a group on the word of half of
the senders' invitations, and in the second round on any group's (`Reducer::bar_silent`). The senders may be the liars, so this never bars the host, nor more than half of the invitations,
and an invitation's word alone bars at most half of its own keys.

**An owner that signs its sum and withholds it.** Once two owners of the second round have lacked a sum that its group calls delivered, the round's leader names those who should have sent their chunks,
and the group's leader bars them (`Sum::bar_silent_owners`). Sound senders of those chunks lose theirs too, for that round. The keys travel in `Ask::exclude`, where older peers ignore them.

**The only dialable peer.** If its sums are overdue, it deals every chunk of both rounds to one member that cannot be dialled (`Tenure::stand_in`).

**Other work.** No seal waits for a peer whose own mark, step or sync is overdue ([HANG 21](hang-21-hung-mark-stops-the-host.md)). A host that fails goes to the back of the line ([HOLE 10](hole-10-claimed-uplinks-stall-the-run.md)).

## Tests

`crates/protocol/tests/hostile/owners.rs`: `an_owner_whose_sums_never_end_holds_the_others_up_only_once`, and the control `owners_that_all_sum_slowly_close_epochs`.
For slow machines, `machines_that_all_take_a_minute_for_a_sum_or_a_step_close_epochs`.
There too are `an_owner_that_takes_parts_and_never_reports_them_is_replaced` and `the_others_go_on_when_the_sums_of_the_only_dialable_peer_never_end`.
`an_owner_that_signs_its_sum_and_never_sends_it_on_is_replaced` was an expected failure. In `roles.rs`, `epochs_close_whichever_kind_of_work_hangs_at_whichever_peer` hangs nine kinds of work at each of five peers, of whom five, three or two can be dialled.

## Cost

A stalled owner costs one epoch that wait. A slow owner beside quick ones loses its chunks for the round, and its parts are sent again.
A slow host gives a wedged round up later. An owner that reports nothing costs every epoch 6 s and its parts again.
Under a stand-in only its samples and the host's count, and it takes over only once a round has been given up, after about 40 s. Check-ins and tallies have a flag more each.

One simulation of each scenario, at b89677d and with the fixes of WRONG 4, HOLE 5 and 8, HANG 1 to 3, 5, 11 to 14, 16 and 17, and
LATE 4 and 8. The second build also had the first fixes to checkpoints and votes.

| `swarmstep lab sim` | epochs an hour | median epoch | longest | longest catch-up |
| --- | --- | --- | --- | --- |
| `scenarios/village.toml` | 181.1, then 182.2 | 19.9 s, then 19.8 s | 23.3 s, then 22.2 s | 27.2 s, then 12.9 s |
| `scenarios/cable-town.toml` | 72.8, then 69.6 | 45.2 s, then 46.6 s | 66.5 s, then 61.0 s | 47.3 s, then 24.5 s |

Single runs of a dozen epochs cannot tell a difference of 4% from chance.
With the later fixes here and those of HOLE 2, 5 and 10, but not HANG 8's, village went from 182.9 at cc74701 to 182.7, and cable-town from 75.3 to 74.9.

## Attacks

Sums and steps of 15, 30 and 60 s, at all, one, all but one, or a random half of 1, 2, 4 and 8 peers, at both stalenesses. No state was wrong.
But with sums of 30 s or steps of 60 s everywhere no epoch ever closed, since each round was given up first. The allowance for slowness was added for that.
An owner that hides what it holds, and a sole dialable peer whose sums hang, each stopped the run.

Against the later fixes: sums of 60 s, steps of 60 and 200 s, and both of 40 s, at one, two, three or all of four peers, of whom one, two or four could be dialled. All 48 swarms sealed, and no state was wrong.
The first reproduction passes. Where all shared an invitation, one member that only said that it had sent had every owner barred but the host. Hence the limit on an invitation's own word:
`one_member_that_only_says_it_has_sent_does_not_bar_all_the_owners_of_its_invitation` failed before. A member of another invitation can still have them all barred, for that round.

Four simulations of 6 to 10 peers with 40 MB on links of 2 to 8 Mbit/s, and no faults, closed these epochs, against cc74701: 1.8 an hour for 3.1, 9.7 for 12.6, 17.5 for 17.2, and 7.6 for 7.3. Those are single runs
of few epochs. Both builds split into several histories there, or saved late, and the checker failed them. That was part of [LATE 13](late-13-swamped-downlinks.md#on-thin-uplinks).

Against that limit: one to four owners that hide what they hold, among two to seven peers, and one that also accuses the others. With one invitation, epochs closed at about the pace that they had with one each.

Each rule was taken out in turn. The test of a silent owner in the second round passed without its rule, and now tries every peer. Not waiting for an overdue step saves 5 s in 16 epochs,
and `epochs_close_whichever_kind_of_work_hangs_at_whichever_peer` passes without it. It changes only when a seal is proposed: a decider still votes only for a state that it has computed.

## The only dialable peer's step

That peer is the only decider, and the others cannot reach each other, so no epoch closed. Once its step is overdue it now proposes and votes for the state that both of its checkers report (`outcome` in `round/ending.rs`).
So that state too was computed twice, and on two machines. The hung peer goes on summing, passing updates on and leading the voters, and tells its own user nothing.

An earlier trial of this was dropped, since the rosters then fell to one peer and no anchor followed. That no longer happens, and we did not look for the change that ended it.
`the_others_go_on_when_the_step_of_the_only_dialable_peer_never_ends` was the expected failure, for three seals. It now also demands 200 more, with every other peer seated and saving going on. Its model is small.

## What it does not do

- An owner that withholds its sums costs every epoch 6 to 12 s and an upload. No warning names it.
- It takes two checkers. Of two peers the other waits, since promise 3e wants two results.
