# LOST 100: a late rollback goes to a checkpoint that every holder has deleted

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

The organiser's line dropped for 20 s as "yes" was typed. The command signed, all five holders deleted the checkpoint, and the command then delivered the order. The run stopped on a floor that no disk had.

## Cause

Only a loan of 10 s kept the checkpoint. The second look counted lenders that had not answered it, and after 6 s the order was given to anybody.

## Fix

An order takes force in two steps. After signing, the command has the holders copy its floor, read it back, and note in their vote files that it is reserved. The lenders pass that request on, since most
holders cannot be dialled. The command delivers only once three have it and a further look agrees, and to a lender first. With fewer it takes `--force`, and keeps a copy itself.

| option | why not |
| --- | --- |
| A longer loan, and peers that refuse an order whose floor they lack | One peer can take the order in time, go off, and bring it back weeks later. Those who then refused it would be on another log for good |
| Reserve before signing | Any member could then make the holders store and pin states of its own |

So a reservation shows the signed order, and ends only with that order or a later one. The organiser's folder notes an order as withheld until its delivery begins, so a command that is interrupted
before that leaves nothing that needs `--force`.

## Test

In `crates/protocol/tests/hostile/rollbacks.rs`: `an_order_is_given_to_nobody_once_its_checkpoint_is_gone`, `a_reserved_checkpoint_outlasts_the_visit_and_a_blackout_and_is_let_go_after_its_order` and
`a_draft_does_not_hold_on_silence_nor_once_its_voters_have_gone`. The model of keeping fails if a reservation does not outlast a restart.

## Cost, and what is left

A rollback takes two short looks more. The copying happened after the order before, and now happens before it. The copies of a rollback that is given up before its delivery [now lapse](hang-281-reserved-states-fill-disks.md).
A hostile holder could still deliver it. In a run that is still at version 3000 nothing is copied, and a peer of that version keeps the state only while it lends it.

## Attacks

An independent test made about 90 rollbacks and forced recoveries among three to seven peers, most with a cut, kill, freeze, wipe or Ctrl-C at some stage. The key was online or offline, and some runs were being
upgraded one peer at a time. Each run was left as it was, or rolled back whole. It found [LOST 280](lost-280-spare-copy-beside-the-only-one.md), [HANG 281](hang-281-reserved-states-fill-disks.md), and these, which are fixed:

| what happened | fix |
| --- | --- |
| Peers that waited for a lost checkpoint had no holders, so nobody copied a rollback's target, and it took `--force` | such a peer asks three of the order's voters |
| `recover` signed a warrant for voters who had left during its prompt, and that barred the next one | with the key online and without `--force` it asks the swarm again first |
| A forced order held the whole state in memory for its spare copy | it fetches 64 chunks at a time |
| `sign --abandon` withdrew an order that had long been in force, so overruled voters confirmed an amendment | it refuses once a signed request has shown that peers have the order |
| It could not withdraw the first of two orders, and left a copy of the folder sure of itself | it takes them in turn, and refuses a copy's |
