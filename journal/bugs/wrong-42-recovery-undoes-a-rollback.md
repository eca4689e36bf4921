# WRONG 42: `recover` undid a rollback, and said the opposite

**Fixed.** It says that the rollback may be undone, and refuses without `--force`.

## How it showed

A tester of the operator's tools found it at 0e61a4b, on real processes, in 2 runs of 2. The only holder of epoch 5 was killed just after a rollback to it, before the others had fetched that state.
`recover` offered to go on from epoch 105, and warned only that this state did not descend from epoch 5. It did: it was the branch that the rollback had undone. With `--force` the undone updates were saved.

## Cause

An undone state counts as below the floor. `recover` took every such state for one that lacks the floor.

## Fix

A draft's stakes say if its state is from before the last rollback, and is not known to lead to the floor (`crates/protocol/src/client/visitor/orders.rs`). `recover` then prints **THE ROLLBACK MAY BE UNDONE**, and what to do instead.
It calls the rollback's checkpoint given up only if the state is known not to descend from it.

`--force` still signs. If the holder is gone for good, that state may be all that is left of the run.

## Tests

`a_recovery_from_a_state_that_a_rollback_has_undone_says_so_and_not_that_it_lacks_the_target`, in `crates/protocol/src/client/tests/in_time.rs`, failed before.
In the tester's case, run again, `recover` gave the new warning and not the false one, and refused. Forced, it brought the undone updates back, as it had said.

## Attacks

A second tester, at 034e984, also left `recover` only a sleeper from before or after the target. It named every undone state. But once the swarm had restarted, it said the same of an ancestor of the target, which an anchor cannot tell from a side branch. So the warning now says "may". No test reads its words.

## Cost

None.
