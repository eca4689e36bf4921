# Clipping the epoch's mean

One process clips the gradient of its whole batch. A loop that clips on a volunteer's machine clips a few rows, and rare
rows have the largest gradients, so it learns something else. `clip_norm` clips the mean. But no owner sees the whole mean,
and a peer that carries a download through a seal fetched only part of it.

| option | cost | |
| --- | --- | --- |
| The second level's owners report their chunks' norms, and the proposer names the factor | a round trip and a second pass on the critical path, and a new state for a replaced owner | not built |
| The seal records the norm, which deciders check | a new kind of seal, and more in the drafts and rehearsals | not built |
| The last epoch's norm | nothing | not what one process does, and a spike passes |
| **Each replica takes the norm of the decoded update** | one more pass, and a carried download needs whole updates | chosen |

The step stays a pure function of the charter, the state and the update. So replays, rehearsals and the lab's recomputation need nothing
but the clause. The norm is a sum of one number for each chunk, each added up in f64 in 16 fixed lanes, and the factor is PyTorch's
`min(1, clip_norm / (norm + 1e-6))`. Averaged buffers are neither counted nor scaled. Owners that run the optimizer could use the same two functions, with the first option.

## What it costs

The extra pass decodes the update again, for 1.7 ns a value with `rot2-4`, and takes about 0.5 ns for the squares on a busy machine. By multiplication that is
0.9 core-seconds a step at 400M, on up to four threads. Keeping the decoded update would cost 1.6 GB.

**A newcomer on a thin link pays most.** Simulated at 400M with `rot2-4`, eight peers on fibre, and an epoch every 40 s, on one seed:

| seconds to catch up | without `clip_norm` | with |
| --- | --- | --- |
| cable, 300 Mbit/s | 144 | 150 |
| DSL, 60 Mbit/s | 1,172 | 2,274 |

DSL is over the 700 s that the checker allows either way. Where the donors' uplinks are the limit (`CROWDED` in `crates/lab/tests/big_model.rs`) the median was 156 to 158 s with and without, on two seeds.
A norm in the seal would remove this cost, and so would a step at the owners.

## A lossy codec

An unbiased code is longer than what it encodes, since its noise adds to the square. These are the norms of the update over the true one, for a gradient of distilgpt2
from one contributor. That is the worst case: the noise of contributors who agree in part averages out.

| `int8` | `rot4-4` | `rot2-4` | `rot1-4` |
| --- | --- | --- | --- |
| 1.000 | 1.009 | 1.072 | 1.268 |

So with `rot2-4` clipping acts as if `clip_norm` were up to 7% lower. We do not correct for it. The share of noise depends on how far the contributors agree, which the
update does not show. And what clipping promises is a bound on the vector that the optimizer is given, which holds exactly.

## What was checked

Three real peers with padded rows match SGD with momentum and `clip_grad_norm_` in one process to 1e-4, with every epoch clipped and with none
(`python/tests/test_updates.py`). The same file has a replay from the disk, and BatchNorm. In one `lab run` with a state of 540 MB,
`rot2-4` and `clip_norm`, a real newcomer caught up in 26 s while three epochs closed.
