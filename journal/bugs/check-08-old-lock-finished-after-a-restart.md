# CHECK 8: the checker took an anchor that was finished after a restart for a new one

**Fixed.** It blamed voters for finishing an old lock, which they must do.

## How it showed

The fuzzer found it at 0e61a4b. `lab fuzz --seeds 110000658` said: "called an update backed that was left at 193.0 s, though voter far0-6 ran". The seed passes at 0c8a5b6, where it plays out otherwise from the first epoch on.

| at | what happened |
| --- | --- |
| 65.6 s | far0-6 is killed, at epoch 7 |
| 75.8 s | Epoch 8 is told as backed |
| 81.4 to 82.9 s | Four of the five disks that have it are wiped |
| 88.7 s | The voters lock anchor 26, whose head is epoch 9 |
| 89.3 s | All peers are killed. As they start, the storm puts back the stored states on the fifth disk. Nobody has epoch 8 now |
| until 182.0 s | They wait, for a state and then for epoch 8. Then the last voters are back, far0-6 among them |
| 191.5 s | They finish anchor 26, and far0-6 signs it. Nobody is told that epoch 9 is backed |
| 193.0 s | They make anchor 27, whose head is epoch 7 |

So a blackout lost one backed epoch, which [the promises](../../docs/promises.md) allow, and one that was not backed. Nothing saved was lost.

## Cause

A locked anchor may have been made already, so the voters must finish it, whether or not they still have its head. `crates/lab/src/check/backing.rs` took every signer of an anchor to have its head.
It also took far0-6 to have run since epoch 8, as it had not been stopped since.

## Fix

The signers of an anchor need not have the update if all peers were stopped at once, that anchor is the next after those made before, and no peer has stored, read back, applied or caught up to the update since.

## Tests

`a_voter_that_finishes_an_old_anchor_after_a_blackout_need_not_have_its_update`, in `crates/lab/src/check/tests/history.rs`, failed before.
The voter is still blamed if a peer only slept, if one brought the update back, or if a second anchor had it. The seed passes, and plays out as before.

## Cost

The checker [lets this pass](../changed-tests.md). The peers and the simulator are unchanged.
