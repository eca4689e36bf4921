# WRONG 285: Some ways of dividing a loss get the wrong weight

**Fixed.** All these losses are refused, and the error asks for `step(weight=N)`.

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

## Fix

The first two are refused at once, since a divisor that is not whole, beside another, may be a constant.

The others need no reading of their divisors. If the rows are the right weight, batches with as many rows have their losses scaled alike. A term's scale is the gradient that reaches it, times the single numbers that its values were multiplied by just before their reduction.
A step is refused if no term has the scale that one had in the first such batch. Weights whose sum or mean over each batch is 1 are compared likewise. If only some terms' scales go up and down, `step()` warns that no weight is exact.

## Tests

`python/tests/test_hidden_counts.py`, which also has losses that look alike and must not be refused.

## Cost, and what is left

It takes two unlike batches to show a count, so those before the refusal have counted by their rows. On a card the check is made in the steps that wait anyway, and in every 64th.
A loop that multiplies its whole loss by a changing number must now give `weight`, since that cannot be told from a count. Terms under a root or in a ratio are not compared.

## Attacks

An independent test found that the fix refused mixup with any loss but a plain cross-entropy. A pair of terms whose scales keep their sum is now accepted (`test_mixup_may_have_any_loss`).
Normalised weights went unnoticed behind `where`, `masked_fill` or a selection, and updates were 3 to 23% off. Those are now refused. [WRONG 60](wrong-60-loops-that-differ-from-one-process.md) has further spellings.

It also refused sound loops with a term and a factor for each row, and weights that are normalised for each row and then flattened or transposed. Those are now accepted (`test_products.py`).
With such factors in a batch of one or two rows, or such weights in a batch of one, a loop must still give `weight`: a count would look the same.

Of some 580 transformers classes that could be built small, only two were refused. Both are for masked images, and had masks of changing size. Six peft methods and eight other set-ups were exact under the connectors, with accumulation.
