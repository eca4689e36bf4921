# Reading a batch's weight from its loss

This inference was deleted after c82c81d5: [minimize](minimize.md) says why.

**The problem.** Hooks counted the labels that a module was called with, and rewrote gradients during `backward()`. That described what a module returned, and not what the loop differentiated.
WRONG 110 to 121 all came of it. The tests had one peer, where a wrong weight cancels.

## The design

| file | job |
| --- | --- |
| `passes.py` | Intercepts each backward pass |
| `means.py` | Reads its loss as a sum of terms, each with a count. The gradient that reaches a term is its coefficient |
| `compiled.py` | Puts an operator behind each reduction of a graph before that is compiled, which reports the same terms |
| `products.py` | Sums up what a term's values were multiplied by |
| `calls.py` | Marks the losses of modules that are given labels |
| `weighing.py` | Decides the weight, or refuses |
| `tokens.py`, `corrections.py` | Keep account of a step's passes, and turn a mean of means into the mean over all labels |

## What lost

| option | why |
| --- | --- |
| Demand exactly one mean | It refuses penalties, which any weight suits |
| Hand in each accumulated batch by itself | It passes `unscale_` by, and would load parameters in mid-step |
| Run the first step eagerly, to learn how a compiled loss counts | Built as a prototype. The setting is global, it may need more memory, and it had to refuse `ignore_index=0` |
| Run a compiled loss's last operations eagerly | They would leave the graph's autocast regions, and not be fused |
| Refuse every padded cross-entropy of a loop's own | Its count is in plain view |
| Weigh by any mean or divisor of a loop's own | `total / width / rows` and `total / tokens / N` look alike, and a wrong count would spoil loops that are right. Such counts are only checked against the rows |
| Replace each module's `forward` | `DataParallel` copies a module's attributes, and it does nothing for a loop's own loss |

## The sweep

676 classes of transformers 5.27 are listed for causal, masked and sequence-to-sequence language modelling, for text from images, for classification of tokens and of sequences, and for question answering. 534 could be built with a tiny configuration and run on text alone.
For each, one padded row and an accumulation of two and three rows were weighed, uncompiled, and compared with one batch of all six. All 534 were within 0.1%, with no warning or refusal.

## What it rests on

`_engine_run_backward`, `OutputGraph.call_user_compiler` and the saved values of autograd's nodes are private to PyTorch. The tests pass on 2.16. Those of weights, buffers, ranks and connectors also pass on 2.8, but for one in which that version's own `DistributedDataParallel` cannot send a complex buffer. No other version was tried.

## What it cannot see

- A count that hides in a product or a second divisor is refused only once two batches with as many rows show it: see [WRONG 285](bugs/wrong-285-a-count-is-misread.md).
- A batch with no label, whose count is clamped to 1, weighs 1.
- A loss that relates a batch's rows to each other has no exact weight, and is warned of only if its counts show that.

## An edit through `.data`

Each `.data` has a count of writes of its own, so an edit that was undone exactly went unnoticed. A full comparison at every step costs LoRA [a thousand adds](graphics-cards.md#edited-parameters).
`Parameter.data` now gives a watched parameter's aliases one shared count, which views inherit. A call of `numpy()` makes every step compare. An alias from before the optimizer still passes it by.
