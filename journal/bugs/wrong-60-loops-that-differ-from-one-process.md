# WRONG 60: some kinds of loop train differently from one process

**Narrowed.** The guides had admitted these, but no test showed them. Each has a remedy in [the list of open bugs](../../README.md#training-can-differ-from-one-processs).

A loop that calls `model.forward` itself is now weighed rightly, and so are float labels in compiled code. Those that cannot be counted are refused, and so is a replayed CUDA graph of a model with an `Embedding`.
An edit through `.data` is noticed. See [the design](../batch-weights.md).

## What is left

| the loop | cause | warned of? |
| --- | --- | --- |
| It clips each batch with its own code | A mean of clipped batches is not the clipped mean, and clipping looks like dividing by a count | no |
| Its loss adds means over different counts | A batch has one weight | yes |

## Tests

`python/tests/test_known_issues.py` has an expected failure for each.
