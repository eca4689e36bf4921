# WRONG 119: `Trainer` handed in N times the gradient

**Fixed.** Found by an independent test of the connectors.

## How it showed

With accumulation, BERT, T5, BART and classifiers had N times their gradient and loss. GPT-2 had 0.83 of it.

## Cause

Those models ignore `num_items_in_batch`, and `Trainer` then divides by nothing. For GPT-2 it counts a label that is never predicted.

## Fix

The connector has each batch computed as if it were alone, and divides by N itself. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases with `with_trainer`.

## Cost, and what is left

A `compute_loss` that divides by `args.gradient_accumulation_steps` itself must stop doing so.

## Attacks

An independent test found label smoothing, `compute_loss_func`, checkpointing, compiling and skipped batches exact under accumulation. Three loops were not, and now are (`test_spellings.py`):

- A `compute_loss` that divides by `args.gradient_accumulation_steps` was divided twice. That setting now reads 1 during a batch.
- Batches that the loop had given their shares of the labels were weighed again if it called `swarm.weigh()`.
- Two backward passes for each accumulated batch were refused.

A penalty with a backward pass of its own is still refused under accumulation, and so are two passes with `swarm.weigh()`. Add the terms up before one `backward()`.
