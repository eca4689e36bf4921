# WRONG 121: a padded loss of one's own weighed by rows

**Fixed.** Found by an independent test of the connectors.

## How it showed

Updates were up to 88% off, with no warning, and no connector took a weight.

## Cause

Only losses that a module returned were counted.

## Fix

Any cross-entropy is counted. Another mean is refused once its count is seen not to follow the rows. Connectors have `swarm.weigh(N)`. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `own loss`, `own sum`, `class weights` and `stated`.

## Cost, and what is left

That refusal takes two batches with as many rows, so the first has been handed in by then.

## Attacks

An independent test tried about 40 ways of writing a loss. Label smoothing, class weights, focal loss, distillation, CTC and chunked sums held. These did not, and `test_spellings.py` has them:

| the loss | what happened | now |
| --- | --- | --- |
| mixup on some batches only | They weighed double, and updates were 25 to 36% off. | Exact, if both terms label every row of one matrix of scores, with no class weights. |
| losses that are added to a vector or put in its slots | They weighed by rows, or were refused. | Exact. |
| `total * (1 / rows)`, `total / 1 / rows` | Refused. | Exact. `(losses / rows).sum()` and `losses.mean(0).sum()` are still refused. |
| a mean of each row's own cross-entropy | It weighed by tokens, with a misleading warning. | Refused, from three rows up. |
| a mean times its labels, over the rows | It weighed by tokens, in silence. | Refused, if the counts differ within the first three steps. |

[WRONG 285](wrong-285-a-count-is-misread.md) and [WRONG 286](wrong-286-gradients-made-in-other-ways.md) are left open.
