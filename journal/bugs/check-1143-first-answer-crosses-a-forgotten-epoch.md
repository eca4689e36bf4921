# CHECK 1143: the checker blamed a first answer that crossed the news of a forgotten epoch

**Fixed.**

## How it showed

"Had told epoch 4 before its disk was replaced, and server-0, at epoch 4, has been in reach for 8.2 s." All three peers had gone back to snapshots at epoch 3, and an amendment made them skip to 4 again.
The server took the skip 30 ms before another peer gave its first answer, which was 3. Until then nobody knew of an epoch 4, so this is [the limit](../../docs/limits.md#what-an-answer-means) that the checker excuses.

## Fix

The other peer must have had the number when this one started, or for a second (`crates/lab/src/check/lives.rs`).

## Test

`a_first_answer_may_cross_the_news_of_an_epoch_that_everybody_had_forgotten_but_not_come_long_after_it`, in `crates/lab/src/check/tests.rs`.
