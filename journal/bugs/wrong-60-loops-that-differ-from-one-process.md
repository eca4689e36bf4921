# WRONG 60: some kinds of loop train differently from one process

**Fixed.** [The library now runs the backward pass](../minimize.md), and tests the loss function by experiment.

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

## The fix

A loop no longer sees its gradients. A hook that clips is refused before any batch counts, even if no gradient has reached its limit, since a loss 65,536 times as large must scale the gradient alike. So are a hidden count, a replayed graph, and terms with different counts unless the organiser allows for them.
Parameters are checksummed after every batch, so an edit costs its batch however it was made.

The tests are the cases named WRONG 60 of `test_a_faulty_loss_is_refused_before_any_wrong_update`, in `python/tests/test_losses.py`, and `test_an_edit_of_one_value_that_is_undone_after_a_batch_costs_just_that`, in `test_cards.py`.

The rest of this page is about the code at c82c81d5, which has been deleted.

## Clipping by hand

Clipping went unnoticed in a hook, in one of several ranks, beside `weight=`, on what `autograd.grad` returned, and before a further pass. So did zeroing each batch's smallest values. Updates were 17 to 79% off.

`hand_clipping.py` now samples each gradient as autograd makes it, ahead of all hooks, and compares that with `.grad` at each further pass and at the step. It refuses two things: a factor for a whole tensor that goes up and down twice, and factors that change and go by each value's size.
Refusing every other edit there too was considered. It would have taken centring, projections and decays in hooks, which are sound, and left no way out beside `weight=`.

`python/tests/test_hand_clipping.py` crosses five kinds of clipping, which all passed unnoticed before, and fourteen harmless edits with five places. Clipping by value is refused in the third step, and clipping by norm in about the tenth.
The cost is one small copy for each parameter and pass, in the steps that are looked at.

## Counts in products

`products.py` sums up what a loss's values were multiplied by, for compiled code too. It now reads divisors that keep their dimensions, `dot` and `einsum`, and weights of any constant sum. Beside a term that is not linear, such a count brings the warning that no weight is exact.
A cross-entropy times `mask.mean()` is [WRONG 642](wrong-642-mean-times-its-share.md). A sum of CTC losses is refused unless the loop divides it or its gradient.

`python/tests/test_products.py` has these, and their sound likes. The weights of a single row that add up to 1 cannot be told from a batch's, so they are now refused in a `dot` and in compiled code too.

75 classes of transformers, for text, images, sound and time series, each took eight steps plainly, with accumulation, and under autocast. Only CTC's sum was refused, once a false alarm on a mixture of experts had been mended.

## What is left

| the loop | cause | warned of? |
| --- | --- | --- |
| In a hook, between passes or beside `weight=`, it clips only row by row, or only tensors of under four values. Or it clips an activation's gradient | That looks like the sound edits. Activations are not watched | no |
| It clips by value, and the gradient's values are all alike | That looks like one factor on a schedule. It is not refused in four steps | no |
| It replays a graph from before the optimizer, of a mean over tokens, in a model with no `Embedding` | Autograd shows nothing of it, and most such models are sound | no |
| It undoes a small edit through an array or a `.data` from before the optimizer | Only a full comparison at every step would show it | no |
| Its loss adds means over different counts | A batch has one weight, and an exact gradient would need a sum for each term | yes |

## Tests

`python/tests/test_known_issues.py` has an expected failure for each row but the graph's.
Two more demand the exact update of a loop that clips in a hook, and of a compiled product. Those loops are refused, and their steps before the refusal count.

## Cost

Watching for clipping and products makes steps slower on a processor. In one run each, on a busy machine, a step of a model with 304 tiny tensors took 104 ms where it took 51 at aca1f257, and one of distillation 165 ms where it took 114.
