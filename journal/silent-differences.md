# Closing four silent differences from one process

**The problem.** `docs/limits.md` listed loops that trained wrongly under the defaults, with no word said. Each change below has a test that compares with one process, or expects the refusal.

## A loss that no hook sees

Tokens were counted by forward hooks, which `model.forward(...)` passes by. So does the commonest loop of all, `F.cross_entropy(model(x), padded_labels)`, which the guide told to give `weight`.

| option, compared on paper | |
| --- | --- |
| Replace each module's `forward` | `DataParallel` copies a module's attributes, so every replica would call the first one's. It does nothing for a loop's own loss |
| Read the graph of `step(loss=...)` | `loss` is optional, and the backward pass has freed the labels by then |
| **Intercept `torch.autograd.backward`** | Chosen. It counts the labels of the one mean cross-entropy among the loss's terms, if the graph leads from there to this model |

It was tempting to count any mean or divided sum there, as the hooks do. But `total / width / rows` and `total / tokens / N` look alike, and a wrong count would spoil loops that are right today.
Thinking of that found a fault in the hooks: `errors.mean(0).mean()` weighed every batch by its number of columns.

Nor are the loop's coefficients evened out, as they are for a model with labels. A rank that hands in other ranks' rows is not counted in this way, since its own labels are only a part.

## Float labels

Nothing says which are padding, so where the graph shows no count, `step()` raises. Raising for all float labels would have stopped regressions on whole rows, which are right.
So it raises only if the labels begin with the shape of an integer or boolean input.

## An edit through `.data`

Each `.data` has a count of writes of its own. A full comparison at every step costs LoRA [a thousand adds](graphics-cards.md#edited-parameters), and comparing after each mere read of `.data` would make a card wait in loops that only log.
`Parameter.data` now gives a watched parameter's aliases one shared count, which views inherit. NumPy, and an alias from before the optimizer, still pass it by.

## Queues and memory banks

A pointer may now be a plain integer of the module, and a queue with none is known by its contents having moved along. One that begins as zeros shows that only after its first epoch, which is averaged.

A memory bank is refused. The right mean would be over the batches that wrote each place, which takes a flag for each in the stored layout. A rule that any buffer is a bank if batches write different places in it was not built:
a large codebook would meet it by chance, and stop a volunteer in mid-run.

## Not closed

Clipping by hand cannot be told from dividing by a count, and a queue that one batch overwrites cannot be told from a moving average. See [WRONG 60](bugs/wrong-60-loops-that-differ-from-one-process.md).
