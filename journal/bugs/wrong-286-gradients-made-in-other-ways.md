# WRONG 286: A gradient that no plain `backward()` made gets the wrong weight

**Fixed.** The first two loops are refused, and the third is exact.

An independent test of batch weights found it, on two peers with padded rows. Each update differed from one process's, in silence.

| the loop | weighs by | off by |
| --- | --- | --- |
| makes its loss on detached scores, and then calls `scores.backward(gradient)` | rows | 13 to 21% |
| uses `torch.func.grad` | rows | 12 to 22% |
| uses `autograd.grad`, and on some steps calls it once more to look at a gradient | twice the labels, on those steps | 19 to 25% |

## Cause

`tokens.py` reads only the passes that reach a parameter, and not those of `torch.func`. It cannot tell which results of `autograd.grad` the loop has assigned.

## Fix

A pass that begins at no single number has a loss that cannot be read, and is refused like a fused one. So is a gradient that no pass has made, if the loop's thread has differentiated something else since the last step, or the model has an `Embedding`.
Calls of `autograd.grad` on the same loss count once. Those on several losses are refused, unless they add up to one mean or their counts to the rows.

## Tests

`python/tests/test_hidden_counts.py`.

## Cost

Such loops must give `step(weight=N)` even if their loss is a mean over rows.
