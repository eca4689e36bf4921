# WRONG 285: Some ways of dividing a loss get the wrong weight

**Narrowed.** The first two losses below are now refused, since a divisor that is not whole, beside another, may be a constant.

An independent test of batch weights found it, on two peers with batches of 3 and 6 rows. Each update differed from one process's, in silence.

| the loop's own loss | weighs by | off by | at 31daad28 |
| --- | --- | --- | --- |
| `losses.sum() / torch.tensor(2.0).log() / rows` | the constant | 12 to 33% | exact |
| the same over tokens | the constant | 19 to 38% | wrong |
| `losses.sum() / math.log(2) / tokens.item()` | rows | 11 to 26% | wrong |
| `losses.mean() / mask.mean()` | rows | 11 to 21% | wrong |

## Cause

`means.py` takes one of the loop's divisors for the count: the first tensor, or else the first number. It takes a mean's size for its count, whatever divides it later.

Two losses that were exact at 31daad28 are refused for like reasons: `losses.sum(0).mean()` with time as the first dimension, and a model's own `(losses / tokens).sum()`.

## What is left

The other two. No fix was tried, since the loop's other divisors may be the number of accumulated batches. `step(weight=N)` makes all of these exact. `test_spellings.py` has the expected failure.
