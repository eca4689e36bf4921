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
[1.2 times](earlier-measurements.md#without-dsl).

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
So the gauge was at fault. It is exact at f32.

## Each side's best compression

The goal was twice hivemind's rate without DSL. On the stand-in that cannot be had: it made 134 uncompressed, and compute allows 189. We hoped for it on a larger model, against 8 bits.
But hivemind also ships PowerSGD, which at `lean`'s bytes stays near the compute limit at 240 MB too. Any lead that is left lies in loss for the same bytes, and in faults, and we measured neither.

The padding became matrices, for Muon and PowerSGD. hivemind's 8-bit codec raised a `TypeError` under the newest NumPy, so the script pins an older one. The script also called `.ci/routers`, which no longer exists.

All runs are of b9e7aecf, with overlap and no fault, on one machine of 32 cores and 128 GB. Those of 50 MB ran two at a time.

| MB | peers | system | rate | epochs, s | MiB: median, most | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 40 | swarmstep-lean | 228.4 | 15 16 16 16 16 | 717, 767 | 4.6 |
| | | swarmstep-f32 | 182.0 | 19 19 21 21 | 835, 1170 | 10.7 |
| | | hivemind-powersgd | 224.1 | 17 15 16 16 16 | 1187, 1323 | 9.5 |
| | | hivemind-8bit | 133.6 | 44 19 18 | 1171, 1561 | 9.2 |
| 50 | 32 | swarmstep-lean | 182.3 | 19 20 20 20 | 691, 756 | 2.9 |
| | | swarmstep-f32 | 178.6 | 20 20 20 20 | 835, 1124 | 8.2 |
| | | hivemind-powersgd | 178.6 | 20 21 20 21 | 1187, 1230 | 6.4 |
| | | hivemind-8bit | 151.5 | 40 11 20 | 1155, 1475 | 7.4 |
| 240 | 32 | hivemind-powersgd | 175.9 | 20 21 21 19 | 3182, 3341 | 11.7 |
| | | hivemind-8bit | 80.0 | 51 39 | 2997, 3677 | 13.1 |
| | | hivemind-8bit | 82.5 | 49 38 | 2993, 3674 | 13.6 |

What gave no figure:

- **Our three runs at 240 MB.** After the harness's 180 s, the fibre peer whose log we saw had 212, 194 and 234 MB of the first weights. The founder's uplink alone would serve 31 peers in 198 s,
  so the newcomers seem to have gained almost nothing from each other. [The changes for crowds](uneven-swarms.md) came later, and we have not run this since.
- **hivemind with forty peers at 240 MB.** They need 118 GiB or more. With 8 bits its one epoch ran into a timeout of 150 s, and with PowerSGD 13 peers died.
  The harness kills hivemind's peers, and their files stay in `/dev/shm`: 23 GB by the end. Clear it between large runs.
- A second PowerSGD run at 240 MB, and the repeats at 50 MB, for lack of time. The host was busy during the runs of forty at 50 MB.

## Two hashes

In five of the nine `lean` epochs the harness counted two different models. It labelled each loop's parameters with the newest epoch in `seals()`, which is the node's and can be ahead of what `step()` has loaded.
It now goes by `epoch`. Ten peers then had one model in each of 16 epochs, while `seals()` was ahead seven times. The forty peers have not been run again.
