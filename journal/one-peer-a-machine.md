# Several processes as one peer

**The problem.** A machine with several cards had to run a peer for each, which multiplies its traffic and its memory. `DistributedDataParallel` was refused, and so was any framework under a launcher.

| option | |
| --- | --- |
| Let DDP average, and have rank 0 hand that in | Not built. A mean of the ranks' means is wrong if their tokens differ, and one rank's NaN would cost all batches |
| Each rank keeps a sum, and they are added once an epoch | Not built. It moves the least, but the node cuts a sum in mid-batch, so every rank would need collective calls on a second thread |
| **Each rank judges and weighs its batch, and each step adds them up on rank 0** | It moves no more than DDP does. DDP's own averaging is turned off with a hook |

It is a class of its own, `DistributedOptimizer`. `Optimizer` cannot tell from a DDP wrapper that the other ranks will call it too: a documented kind of job gives only rank 0 one, and would have hung.

**What it costs.** A step waits for the device, and holds one more copy of the gradient. Ranks other than 0 compare all their parameters at every step.

**Tested** with two ranks on the CPU over Gloo, in a plain loop and in the three frameworks. Each matched SGD in one process on the seals' rows to 1e-4, with padded labels. NCCL and cards were not tried, and nothing was timed.
