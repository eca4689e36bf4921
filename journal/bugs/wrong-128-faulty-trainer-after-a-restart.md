# WRONG 128: after a restart a faulty trainer counts for good

**Fixed.** From version 3002 on, what a trainer did alone no longer decides who is sound.

## How it showed

An independent test of the step found it at 31daad28.
One of two trainers gave gradients 1,000 times too large, and was left out. After the sound one was restarted, the faulty one counted in 60 epochs of 60. With gradients far too small, it was the sound one that was left out.
After a blackout, one fast faulty trainer also closed 92 epochs of 92 beside three slow sound ones.

## Cause

The last epoch's median breaks a tie, and one epoch alone makes that the faulty peer's norm (`types/norms.rs`). A trainer whose batches all miss their epochs reports no norm.

## Fix

- Every peer keeps a *reference*: the last median, unless that jumped while half of the trainers were away. The reference of whoever has followed the run longest breaks a tie (`types/census.rs`).
- A tie now picks one of the two middle norms. Before, the median could stay between them while both fell, until the faulty one passed.
- For ten seconds of a round, the last epoch's trainers who have yet to report are taken to be at the reference.
- The reference and the peer's spikes are in its folder, in `norms`. Older releases ignore that file.
- A trainer whose batches miss their epochs measures one of them every 16 epochs, and so has its say.

Breaking the tie by whose norm has moved would not have done. A machine that joins broken never moves.

## Tests

In `crates/protocol/tests/hostile/outliers.rs`: `the_faulty_one_of_two_trainers_is_left_out_again_after_it_has_trained_alone` and the three tests after it.

## Cost, and what is left

A check-in is about 40 bytes longer. A slow trainer encodes some sums that it never sends. If half of the trainers leave just as the others' gradients jump, one epoch takes ten seconds longer.

A faulty machine still counts [while it trains alone](wrong-450-faults-that-look-sound.md).
