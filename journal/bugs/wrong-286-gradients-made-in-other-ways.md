# WRONG 286: A gradient that no plain `backward()` made gets the wrong weight

**Open.**

An independent test of batch weights found it, on two peers with padded rows. Each update differed from one process's, in silence.

| the loop | weighs by | off by |
| --- | --- | --- |
| makes its loss on detached scores, and then calls `scores.backward(gradient)` | rows | 13 to 21% |
| uses `torch.func.grad` | rows | 12 to 22% |
| uses `autograd.grad`, and on some steps calls it once more to look at a gradient | twice the labels, on those steps | 19 to 25% |

## Cause

`tokens.py` reads only the passes that reach a parameter, and not those of `torch.func`. It cannot tell which results of `autograd.grad` the loop has assigned.

## What is left

No fix was tried. To refuse such steps would also refuse loops that are exact by their rows. `step(weight=N)` makes all three exact. `test_spellings.py` has the expected failure.
