# A tensor's rule comes from its module

**The problem.** `init` chose Muon or Adam by a tensor's name and shape, and Muon took the first dimension for the rows. transformers keeps a layer's experts as one tensor of three dimensions, so each expert became
one row: it was not orthogonalised, and moved 0.12 as far as a dense matrix. The same guess gave Muon gpt-oss's biases, Mamba's `A_log` and depthwise kernels, and gave Adam any matrix twelve times as high as wide.

## What we chose

`save_weights` and a job's `init` ask the model (`python/swarmstep/model/roles.py`), and hand Rust a role for each name. A run's exports carry the roles on. Only a file with no model is still guessed at, and `init` says so.

| option | why not, or why |
| --- | --- |
| More names | Stacks are `[experts, outputs, inputs]` in Mixtral, the other way round in gpt-oss and Llama 4, and flat in DBRX, under the same names |
| The module's type alone | It settles PyTorch's own layers, `Conv1D` and most experts. It says nothing of a bare parameter |
| The type, and then watching one short forward pass | Chosen. A dispatch mode sees which view of the parameter is a factor of a product, and along which stride it is summed |
| Cutting stacks into tensors of their own in the charter | Every name in checkpoints, exports and `[[group]]` would have changed |

The charter has a new rule, `StackedMuon`, with the size of each matrix. Old charters do not have it, so they keep their arithmetic with no test of a version. One program, linked against c82c81d5 and against this, took ten steps
of a model with stacked, odd and transposed matrices, in both ways of sharding and two codes, and ended with the same four hashes.

We read the roles of the 133 causal models of transformers 5.27 that we could build in a tiny form. That found the wrong guess: **a forward pass is not harmless.** RWKV rescales its weights when it first runs for inference,
and `save_weights` would have written those. The pass now runs on a copy.

## What each change gains

A Mixtral of width 64, with two layers of 16 experts, trained from scratch on the bytes of GCIDE: 250 steps of 16 rows of 64, in one process, with `bench/muon.py`. Held-out loss of three seeds:

| | losses | against the second row |
| --- | --- | --- |
| As before: flat experts, no balancing loss, Nesterov's share 0.9 | 1.918, 1.916, 1.914 | +4.4% |
| Stacks, a balancing loss, a share of 0.95, routers under Adam as a head is | 1.837, 1.842, 1.827 | |
| but flat experts | 1.916, 1.925, 1.921 | +4.7% |
| but no balancing loss | 1.862, 1.855, 1.838 | +0.9%, and 18 of 32 experts nearly idle in place of 10 |
| but the gate and the up projection as two matrices | 1.845, 1.844, 1.841 | +0.4% |
| but routers under Adam at a tenth of the rate | 1.850, 1.847, 1.838 | +0.5% |
| **but routers under Muon** | 1.827, 1.831, 1.821 | -0.5% |
| but a share of 0.9 | 1.818, 1.816, 1.813 | -1.1% |
| Routers under Muon, and both momentum and share 0.9 | 1.806, 1.800, 1.792 | -2.0% |

We had expected routers to need Adam, and fused projections to gain from a split. Neither did, so the code that found routers was deleted, and a fused projection stays one matrix.

**Nesterov's share now is the momentum,** as in PyTorch. Before, `momentum = 0.5` still had a share of 0.9. At the default that moves it from 0.9 to 0.95, which cost 1% here. A run this short likes less momentum
altogether, as the last row shows, so it does not settle the default. The figures of `bench/gate` from before this change have 0.9.
