# LOST 18: `recover --force` beside a working quorum loses what was saved during its prompt

**Narrowed.** A recovery names the floor that the swarm has when the order is handed over, or is not handed over.

## How it showed

A tester of the operator's tools found it. `recover --force` drafted an order with epoch 45 as its floor, and waited for "yes". Meanwhile a fast trainer was cut off, and the
quorum saved as far as epoch 70. A voter was down when the order came, so no anchor followed at once. The cut healed, the trainer's longer branch won, and the saved epochs were gone.
The command had said that nothing saved would be lost.

## Cause

The command's second look let the floor move on, reasoning that a quorum at work keeps what it saves. But the order ends that quorum and puts the floor back to its own.
Until the next anchor, only length decides between two branches that have the order's head.

The same could happen without `--force`. If a quorum came back during the download, the order took its floor, but kept the downloaded state as its head, even if that did not
descend from the floor. Peers take whatever has the head to have the floor.

## Fix

- A recovery is not handed over if the floor has moved since it was drafted.
- If a quorum has been at work all along and the key is at hand, the draft is first moved on to the newest floor and head, with the same voters.
- Beside a quorum, the verified state is the order's head only if it descends from the anchored head.
- Without `--force`, `recover` asks again after the download whether a quorum is at work.

## Tests

`a_recovery_beside_a_working_quorum_keeps_what_was_saved_while_it_waited_for_its_answer` in `crates/cli/tests/organiser/orders.rs`, and the two tests whose names begin with
`a_recovery` in `crates/protocol/src/visit/tests/in_time.rs`. The last point of the fix has no test of its own.

## Cost

With `--offline` the request is signed before the second look, so the command stops if a checkpoint was saved while it waited. Stop the trainers first.

## What is left

**A checkpoint that the old quorum saves between the second look and the order's arrival is no longer protected.** That is usually one message's time, and longer if
the quorum is cut off just then. It is lost if a longer branch turns up before the new voters' first anchor. The remedy is for a peer to keep its own floor when it takes a
recovery whose head that floor descends from. That changes the rules for anchors and their models, and has not been tried. The expected failure is
`a_checkpoint_that_is_saved_while_a_recovery_is_on_its_way_outranks_a_longer_branch`.

Stop the trainers before you replace working voters.
