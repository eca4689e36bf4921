# Giving hivemind its best

The results are in [docs/hivemind.md](../docs/hivemind.md). This is how the comparison came to be as it is.

## Asking neither system

With delayed updates hivemind's epoch number goes up before the step is taken, and it logs "Averaged gradients with 9 peers" after
a round that brought a peer none of its results. So the model carries its own gauges, and both systems are read from those. They
lie in one reducer's part, so they miss a sum that is partial elsewhere. The hashes would show it, if hivemind's ever agreed.

## What had to be mended

- It does not import under PyTorch 2.16, for the sake of a layer that we do not use.
- The garbage collector ends its tasks in mid-round. Wrapping `asyncio.create_task` missed the streams' own; a task factory does not.
- With delayed updates a reducer can refuse a sender who begins the round before it. Ours waits.
- Its daemon calls from its listening port, and some calls between two forwarded ports timed out. That is now off.
- With delayed updates it forms the next group while links are full. With 15 s for that and 3 s for a request, forty peers broke into
  groups of 34 and 12. With 45 s and 10 s, and with the DSL peers as clients, they stay together.

## What was tried

One run each of two or three epochs, on a busy machine: 26 peers of the same mix, with overlap.

| `--tune` | epochs an hour | contributors |
| --- | --- | --- |
| **as chosen**: fibre and cable reduce, by their uplinks; DSL peers are clients; one group; parts of 128 KiB | 63.4 | 26 |
| `reducer_up_mbit=100`: only fibre reduces | 59.8 | 26 |
| `reducer_up_mbit=0 server_up_mbit=0`: every dialable peer reduces and serves | 58.8 | 26 |
| `part_bytes=524288`, its default (one epoch) | 61.9 | 26 |
| `mended=0`: reducers do not wait | 58.4 | 25-26 |
| `group_size=8 matchmaking_s=15` | 58.0, with at most 202 of the 1,090 samples | 1-7 |
| `chunk_timeout_s=3`, to shake off the slow | 60.9; the swarm split | 1-9 |

No setting gets round the 40 s that a DSL peer needs to send, and a client is sent no result until it has sent everything. Only
turning those volunteers away does, which takes its rate from 61 to 134 and leaves us a lead of
[1.2 times](../docs/hivemind.md#without-dsl).

After a kill its clients wait out the round's timeout, so we cut that from 150 s to 90 s. A healthy round takes about 58 s. Two of
its twelve runs had slow epochs with no fault, and we did not find out why.

## A mistake

The harness left our codec to `init`, whose default changed between hivemind's runs and ours. The gauges gave it away: DSL peers
counted in epochs of 17 s, which at f32 they cannot. Those runs are reported as int8, and the harness now names the codec.
 Before
the twelve runs were repeated at 532af87, we had the build check the codec that `init` reports.

## Too few samples at int8

In the int8 runs the gauge read up to 4% under the target. Had the update really held too few, that would have broken promise 2.
So we had the harness's peers print their seals as well, and ran six of them with a target of 300, at 532af87.

| first eleven epochs | seals' samples | the gauge's | peers for whom they differ |
| --- | --- | --- | --- |
| f32 | 310-315 | the same in each | none |
| int8, epochs 1 to 9 | 310-315 | 260-280 | the first peer, by 30 to 50 |
| int8, epoch 10 | 315 | 310 | the first peer, by 5 |
| int8, epoch 11 | 310 | 310 | none |

int8 gives each 256 values one scale. The step counter's gradient is 8, and the first peer's first 94 marks lie in its block (we kept
that alignment in the small model). A mark, a batch's share of the epoch, is a fraction of that block's unit of 8/127, so unbiased
rounding mostly makes it zero. The gap closed in the epoch in which that peer passed its 94th batch, as we had predicted. It also fits the
forty: the shortfall is about one peer's share, and it is nearly gone after the fault, when those marks had been used up.
So the gauge was at fault. It is exact at f32, which is all that the harness now runs.
