# LOST 3: `recover` says that nothing saved is lost, and gives up saved checkpoints

**Fixed.** An order says that nothing saved is lost only when the voters' answers show it, and a known loss takes `--force`.

## How it showed

The review of b89677d found it.
With one voter of six answering, `recover` printed "Nothing that is known to be saved is lost", and gave up 80 saved epochs. It said the
same when a peer told it of a later floor during the prompt, and when the only peer in reach had missed a rollback, which it then undid.

## Cause

It compared the order with the newest anchor in reach, as if there could be no other. After the prompt it allowed any new floor on the same
branch. It never read the organiser's own list of orders, nor what the peers called saved.

## Fix

- The survey is *complete* if every quorum has a voter who has answered, with the vote file that the list names, and with no open vote
  for another floor or other voters. Otherwise the command says that later checkpoints may have been saved. It names the voters who did not answer.
- A loss is *known* if the state does not descend from the floor, or from a checkpoint that any peer has called saved during the visit;
  if there are two logs; or if the key has signed an order that the peers have not heard of. `recover` and `rollback` then refuse
  without `--force`. `sign` does so for the last, which only it can see, and the command that waits for it promises nothing.
- After the prompt it asks everybody again, before it signs. It stops if the loss has grown or it is less sure than it said. A floor beyond
  the order's state is allowed only if a quorum has been at work on that branch all along.

## Tests

The three tests of drafts in `crates/protocol/src/client/tests/in_time.rs`. In `crates/cli/tests/organiser/orders.rs`,
`an_order_that_the_peers_in_reach_have_missed_is_undone_only_by_force`, and stricter checks in the tests of recovery and of the offline key.

## Cost

Up to 3 s more for an order, and two fields in a catalogue. An order that was signed and never delivered makes the next one need `--force`,
and so does a member who lies about what is saved. The voters' word is believed: a voter that lies, or is on a snapshot that cannot be told from
its disk, can make a survey seem complete.

## Attacks

With real processes: a recovery from a sleeper alone; a peer with a later floor that turns up during the prompt; a voter whose folder was
restored over itself; and rollbacks and recoveries one after another, with a sleeper that had missed one. Each said what was true, and none asked
for `--force` without cause. Each test in `in_time.rs` was seen to fail with its rule taken out. Tests were added for a peer that has long been off,
and for the warning of `rollback --seal`.
