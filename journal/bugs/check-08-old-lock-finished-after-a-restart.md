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

Seed 110001707 gave [CHECK 7](check-07-votes-of-a-quitting-peer.md)'s message, and does so at 0c8a5b6 too. Its sole voter was told to quit at 14.1 s. As it left it sealed epoch 4, made anchor 11 and locked anchor 12.
It started at 16.5 s with its stored states put back, finished anchor 12, and made anchor 13, whose head is epoch 0. That epoch 4 had been told to nobody.
An earlier blackout with the same fault had lost three backed updates, which is what is left of [LOST 19](lost-19-backed-epochs-given-up.md#what-is-left).

## Cause

A locked anchor may have been made already, so the voters must finish it, whether or not they still have its head. `crates/lab/src/check/backing.rs` took every signer of an anchor to have its head.
It also took far0-6 to have run since epoch 8, as it had not been stopped since.
And `anchors.rs` saw no stop between anchors 11 and 13: the order to quit came before the first, and the new process signed the second.

## Fix

The signers of an anchor need not have the update if all peers were stopped in a blackout, that anchor is the next after those made before, and no peer has stored, read back, applied or caught up to the update since.

A head may go back if all who sign had signed the anchor before the last as they quit, and have been started since.

## Tests

`a_voter_that_finishes_an_old_anchor_after_a_blackout_need_not_have_its_update`, in `crates/lab/src/check/tests/history.rs`, failed before.
The voter is still blamed if a peer only slept, if one brought the update back, or if a second anchor had it.

`a_head_may_go_back_after_voters_that_all_quit_have_restarted_and_finished_an_old_anchor`, there too, failed before, and has five cases that are still blamed. Both seeds pass, and play out as before.

## Attacks

A reviewer read both records, and agrees. Both runs are still reported as excused by `blackout_loss`, for what their harmed disks lost.

The first rule was too loose. It also held for peers that were all killed in their sleep, which the checker takes for no blackout, so three backed updates on a sound disk could be lost in silence.
It now needs a blackout, which is judged by itself. `an_old_anchor_hides_no_loss_of_backed_updates_that_a_sound_disk_had` failed before. The same record showed an older gap, [CHECK 9](check-09-backed-updates-lost-in-no-blackout.md).

A second reviewer found that the first rule took any earlier blackout, even a harmless one, and so hid the loss of three backed updates. The blackout must now follow the last anchor before the restart.
`nor_does_an_earlier_blackout_that_lost_nothing` has that record, which passed in silence before. Seed 110000658 still passes. By reading, such a blackout can still keep [CHECK 9](check-09-backed-updates-lost-in-no-blackout.md)'s excuse from being named.

## Cost

The checker [lets these two cases pass](../changed-tests.md). The peers and the simulator are unchanged.
