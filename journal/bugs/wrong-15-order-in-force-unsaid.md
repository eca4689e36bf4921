# WRONG 15: `rollback` says that its order is not in force when it is

**Fixed.** An order whose fate is unknown is said to be so, and a rollback that is in force is repeated only with `--force`.

## How it showed

A tester of the operator's tools found it. The organiser's link dropped just after the order had been sent. 90 s later `rollback` said "no peer has taken the order, so it is not in
force: run this again". The swarm had rolled back at once, and had saved 150 epochs since. To run it again would have undone those too. `recover` said the same.

## Cause

The command counted the takers among the peers that were in reach at the end, and took none for proof. Once an order has been sent, silence proves nothing.

## Fix

- It says **THE ORDER MAY BE IN FORCE**, and to run the command again without `--force` to find out.
- That is safe. If the order is in effect, `recover` finds a quorum at work, and `rollback` finds that the last order went back to the same checkpoint, says so, and refuses.
  If the peers in reach lack the order, both refuse since the folder lists it ([LOST 3](lost-03-recover-gives-up-unsaid.md)).
- The same tester found two gaps in that. If the checkpoint had been dropped since, `rollback` said only that it was not kept. And once a recovery had followed, the rollback
  was repeated without a word. Now it tells of the last rollback whether or not the checkpoint can be had. After a recovery the anchors say only that there was a rollback, so it says
  **THE RUN MAY ALREADY HAVE BEEN ROLLED BACK** of any checkpoint from before that, and refuses.
- A second tester found that warning given even for an epoch that the run had never reached. It no longer is. For any other epoch that is not kept the anchors cannot tell, so it still says "may".

## Tests

In `crates/cli/tests/organiser/orders.rs`: `an_order_whose_takers_have_gone_out_of_reach_is_not_said_to_be_out_of_force` and
`a_rollback_that_is_in_effect_is_repeated_only_by_force`. The gaps have
`a_rollback_that_is_run_again_tells_of_the_first_though_its_checkpoint_is_gone_or_a_recovery_has_followed`. The last has
`a_rollback_to_an_epoch_that_the_run_never_reached_is_not_said_to_be_a_repeat`, in `crates/protocol/src/client/tests/in_time.rs`. The reproduction is `wrong_15_order_in_force.py` (at c82c81d5).

A third tester ran that case on real processes, and found nothing more.

## Attacks

At 69f08a4 a tester saw rollbacks with no anchor after them stay in force through later recoveries. The lost answer was not played again.

## Cost

To go back to one checkpoint twice running takes `--force`, and so does going back beyond a rollback that a recovery has followed. The first test waits out the command's 90 s.
