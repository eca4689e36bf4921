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

## Attacks

An independent test found that the measured batches, or *probes*, could stop a sound run of one quick trainer and two slow ones. 07173f4d had neither case.

- With one hard example in a hundred, two probes of two easy samples outvoted the quick trainer. Probes that are far under the reference now have no say until they cover 256 samples, and until then every missed batch is measured.
  So a quick trainer that was always faulty [counts for that long](wrong-450-faults-that-look-sound.md). The test is `a_few_easy_samples_that_missed_their_epochs_outvote_nobody`.
- When all gradients grew thirty times, the old probes kept the quick trainer out until the slow ones had the whole target. They now cut early once an epoch has taken ten seconds and four times the usual, which costs up to three uploads.
  The test is `trainers_whose_batches_miss_their_epochs_soon_notice_that_all_gradients_have_jumped`.

Small contributions that are in time [can still do the first](hang-500-easy-samples-outvote-a-quick-trainer.md), as they could before.

What held: a quick faulty trainer among six counted in no epoch through 71 kills and 8 blackouts. Swarms of 3 and 50 went on when all gradients jumped, fell or became zero.
