# WRONG 60: some kinds of loop train differently from one process

**Narrowed.** The guides had admitted these, but no test showed them. Each has a remedy in [the list of open bugs](../../README.md#training-can-differ-from-one-processs).

A loop that calls `model.forward` itself is now weighed rightly, and so are float labels in compiled code. Those that cannot be counted are refused, and so is a replayed CUDA graph of a model with an `Embedding`.
An edit through `.data` is noticed. See [the design](../batch-weights.md).

| the loop | what happens now |
| --- | --- |
| It clips or otherwise edits each batch's gradient before `step()` | It is refused. About 64 values of each gradient are kept after the backward pass, and each must be multiplied by the same number in every step, or by zero |
| Its mean over tokens is a product | It is refused, as in [WRONG 285](wrong-285-a-count-is-misread.md) |
| Its whole loss is fused | It is refused, whatever the model |
| It replays a graph | It is refused, unless the last pass that was seen weighed by its rows |
| It edits a parameter through `numpy()`, and undoes that | The edit costs its batch. `numpy()` marks a tensor's memory, and from then on every step compares all values |

`python/tests/test_hidden_counts.py` and `test_swapped_weights.py` show these. Edits that are harmless but neither masks nor factors, such as a decay that is added by hand, now need `step(weight=N)`.

## What is left

| the loop | cause | warned of? |
| --- | --- | --- |
| It clips in a hook, in one of several ranks, or beside `weight=` | A hook runs before the values are kept, ranks may add up their gradients, and `weight` hands in what the loop made | no |
| Its mean is a product with normalised weights in compiled code, or it replays a graph from before the optimizer in a model with no `Embedding` | Autograd shows neither | no |
| It clips what `autograd.grad` returned, clips before a further pass, or zeroes each batch's smallest values | Values are kept only after the last `backward()`, and a zero is taken for a mask. Updates were 17 to 79% off | no |
| Its count keeps its dimensions, is in a `dot`, in weights that add up to another constant than 1, or in a cross-entropy times `mask.mean()`. Or it hides beside a term that is not linear | The scales that are compared leave these out. Updates were 6 to 16% off | no |
| Its model is for CTC, with `ctc_loss_reduction="sum"`, which is transformers' default | Such a model is taken to average over rows, so the gradient is too large by the batch's size | no |
| It undoes a small edit through an array or a `.data` from before the optimizer | Only a full comparison at every step would show it | no |
| Its loss adds means over different counts | A batch has one weight, and an exact gradient would need a sum for each term | yes |

## Tests

`python/tests/test_known_issues.py` has an expected failure for each row.
