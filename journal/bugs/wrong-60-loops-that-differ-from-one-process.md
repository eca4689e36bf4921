# WRONG 60: some kinds of loop or model train differently from one process

**Open.** The guides had admitted each of these, but no test showed them. Each has a remedy in [the list of open bugs](../../docs/limits.md#training-can-differ-from-one-processs).

| the loop or model | cause | warned of? |
| --- | --- | --- |
| It clips each batch with its own code | A mean of clipped batches is not the clipped mean | no |
| Its loss adds means over different counts | A batch has one weight | yes |
| It has a queue that one batch overwrites whole | That looks like a running statistic | no |
| A buffer with `persistent=False` changes | It is not in the state | yes |

## Tests

`python/tests/test_known_issues.py` has an expected failure for each. With a plain call of the model, the comparison that the first two use passes.

## What is left

Those four. A loop that calls `model.forward` itself is now weighed rightly, and float labels that cannot be counted are refused: see [the options](../silent-differences.md).
