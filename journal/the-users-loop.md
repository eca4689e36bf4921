# The user's loop

Six ordinary loops gave a wrong result, or none, without saying so. Each had one cause: the loop does to one volunteer's
batch what one process does to the whole batch.

| loop | at 5a969e5 | now |
| --- | --- | --- |
| padded rows, with a loss that is a mean over tokens | batches weighed by their rows | P(class 0) is 0.055, against one process's 0.051 on other rows. On the same rows the weights agree to 1e-5 |
| `Trainer` with its default `max_grad_norm` | each batch was clipped, so rare rows counted less | P(class 1) is 0.092, against 0.093 |
| a loop that refills the `.grad` tensors, as a CUDA graph does | every batch after the first was dropped, and `status` showed none | it trains |
| two ranks of `DistributedDataParallel` | epochs had rows that their seals did not name | refused by the constructor |
| a stream seeded from the peer's key | the same rows after each restart | 2,112 distinct rows of 2,112 in three starts |
| a closed terminal | the peer died with its vote, and a quorum of three ended | it leaves as on SIGTERM |

## Counting tokens

The weight of a batch is the denominator of its loss. There were three ways to find it.

| way | for | against |
| --- | --- | --- |
| count `labels != -100`, and shift by the model's class | works under `torch.compile` and with fused losses | a guess for a model of one's own. `Trainer`'s rule goes by the loss's type, and `BartForCausalLM` does not shift |
| read the target of the cross-entropy in the autograd graph | exact, whatever the model does with its labels | compiled graphs hide it, and unpacking a checkpointed tensor computes the model again |
| intercept `cross_entropy` with a `TorchFunctionMode` | exact | a Python call for every operator. Not built |

It takes the graph where that shows, and else the class. Peers that differ in this must agree, so both were run on every causal, masked and
sequence-to-sequence class of transformers 5.27 that could be built small: 202 of 206 agreed. Two needed their names in the rule. The two
ProphetNets predict each label twice, so a cross-entropy that is larger than the labels is now passed over.

**A count is noted in the backward pass,** by a hook on the loss. Counting in the forward pass would include evaluation without `no_grad`, and
would count a checkpointed pass twice. The first version still got four loops wrong, which were found by trying: `torch.autograd.grad` as a probe,
`model.zero_grad(set_to_none=False)` after a discarded pass, `vmap`, and a function that was compiled before the hooks existed. Inside a compiled function a
custom operator stands in for the hook, since a graph break would fail under `fullgraph=True`.

**Accumulating `loss / N`** gives a mean of means. The hook sees each loss's coefficient, so it gives later passes the first one's coefficient for each token, and the
step scales the sum back. That needs no wait for the device. But a loop that adds two objectives looks the same until its step says how many rows it had.
Rescaling cannot be undone, so a wrong guess drops one batch, and the other guess is kept. Accumulation is the first guess, as it is commoner.

**Peers that disagree.** One that computes its own loss and gives no weight would weigh 8 beside another's 4,000. A key in the run's file would
need the organiser to know, and refusing would let one newcomer stop all others. So such a batch gets the mean weight of a sample in the last seal, and a warning. That is exact
for rows of one length, and otherwise as biased as weighing by rows. The first epoch in which the two meet is not corrected.

Not covered: `model.forward(...)` called directly, which passes PyTorch's hooks by. Replacing `forward` on the instance would see it, but
breaks `DataParallel`, `deepcopy` and `torch.save(model)`.

## Clipping

| way | why not |
| --- | --- |
| undo the scaling at the step, from the norm after `backward` | `grad /= batches` looks the same, and must stay. `clip_grad_value_` cannot be undone |
| take each gradient out of `.grad` as it arrives | `GradScaler`, and loops that log or scale gradients, would find nothing |
| set `max_grad_norm = 0` on a `Trainer` found on the stack | one framework of many |
| **intercept the three functions of `torch.nn.utils`** | chosen. It patches PyTorch, but only for the parameters of an open `Optimizer` |

Loops import those functions by name before any `Optimizer` exists, so rebinding the names would miss them. Each is a `no_grad` wrapper, and the function in its
closure is replaced. Clipping that a loop writes out by hand is not noticed.

## Clearing gradients

`step()` promises to clear them, and did so by setting `.grad` to `None`. Leaving the values, as PyTorch does, and clearing before the next backward pass was considered:
a replayed graph changes no version counter, so its gradient could not be told from a stale one. Zeroing in place has no such doubt. But it would destroy a tensor that the loop
has assigned, such as a constant. So only tensors that autograd has written are zeroed, and others are set aside until the loop writes to them. A step has a gradient if autograd or the loop has set one, or if a value is not zero.

## Ranks

Refusing whenever a process group exists would have been simplest, and would have broken two set-ups that were right: independent ranks that only share their metrics, and a job whose
first rank is the only peer and broadcasts the parameters. What is wrong is mixing between two ranks that are both peers. Ranks enrol in the process group's store, which needs
no collective call. Wrappers are found by type. A loop's own `all_reduce` is found by its result, the same gradient on two ranks after a collective call.

## Hang-ups

A second SIGTERM ends a peer at once. Treating SIGHUP alike would have killed most peers in mid-leave, as the shell and the kernel each send one, and systemd adds a SIGTERM.
`indicatif`'s `suspend` unwraps its writes, so a terminal that closed during one would have panicked. That was found by reading, and not seen.
