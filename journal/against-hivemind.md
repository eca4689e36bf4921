# Giving hivemind its best

The results are in [docs/hivemind.md](../docs/hivemind.md). This is how the comparison came to be as it is, and [every run behind them](#measured-again).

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
turning those volunteers away does, which takes its rate from 61 to 134 and left 0.1.0 a lead of 1.2 times.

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

## The figures of 0.1.0

Forty peers. The runs with a kill, a freeze or int8 were not repeated later. [Every run](earlier-measurements.md#every-run) is listed.

| six runs in each mode: median (range) | hivemind | swarmstep | ratio | target |
| --- | --- | --- | --- | --- |
| epochs an hour, with overlap | 61 (46 to 62) | 165 (162 to 166) | 2.7 | 2.5 |
| epochs an hour, no overlap | 53 (43 to 53) | 98 (95 to 98) | 1.8 | 1.4 |
| contributors to an epoch | 39 to 40 | 18 to 32 | | |
| different models among the peers in an epoch | 34 to 40 | 1 | | |
| a peer's memory, MiB: overlap, none | 1,018, 1,016 | 825, 748 | | less |
| cores that the swarm uses, with its routers: overlap, none | 6.8 to 8.2, 5.8 to 7.2 | 10.5 to 10.7, 5.9 to 6.4 | | |
| longest epoch after a kill, s, three runs: overlap | 90 | 25 (24 to 26) | | |
| no overlap | none closed in 253 s | 40 (40 to 41) | | |
| longest epoch after a freeze, s, three runs: overlap | 90 | 24 (24 to 25) | | |
| no overlap | 173, 174, and none in 253 s | 41 (40 to 47) | | |

The victim is one of four peers who do nearly all of hivemind's summing, and we did not watch for long enough to see it recover.
Without DSL, in one run each, hivemind made 134 and 82 epochs an hour, and we made 167 and 99.
With `int8`, which `init` would choose for this model, the DSL peers count too. All forty then closed 196 to 213 epochs an hour with overlap (six runs), and 143 to 145 without (four).
hivemind can compress gradients as well, but was not run so.

## Two faults of the harness

- `bench/versus/run` had called a deleted script since a1f10474, before c82c81d5, so the documented command failed at once. bb9cd54c mends it. For the runs of c82c81d5 we made the same edit.
- At bb9cd54c all six of our trials failed to start. The first checks of the loss function take over three minutes on the peers that compute 0.3 rows a second, and the harness waits 180 s.
  Since 78d2399e it sets `loss_tolerance = 1`, which skips them. hivemind has no such checks, and no later one would be due in a trial. A real volunteer that slow still waits for them.

## Measured again

Two swarms side by side on a quiet machine with 32 cores, no fault, `--calm-s 100`. A and B are two such machines. These are all the runs, in epochs an hour.

| peers | system | machine | overlap | no overlap | MiB a peer: overlap; none |
| --- | --- | --- | --- | --- | --- |
| 32, no DSL | hivemind, `matchmaking_s=15` | A | 135.5, 131.6, 129.3, 95.0¹, 128.8, 128.7 | 82.2, 86.6, 83.2, 76.9¹, 80.6, 84.1 | 1,021-1,050 with overlap |
| | c82c81d5 | A | 180.1, 173.4, 175.8 | 107.8, 107.5, 107.6 | 833-869; 750-775 |
| | bb9cd54c | A | none of three started | none of three started | |
| | aea78997 | B | 191.6, 189.7, 195.6 | 112.0, 111.8, 114.8 | 801-823; 730-742 |
| 40 | hivemind, in c82c81d5's harness | B | 60.1, 60.9, 61.5 | 52.9, 53.0, 52.9 | 1,014-1,017; 1,011-1,021 |
| | aea78997 | B | 193.4, 191.9, 189.2 | 109.8, 112.5, 114.8 | 776-786; 722-747 |

¹ The machine's host was short of processor.

We had one model in every epoch. hivemind had as many as peers, where we noted it: with overlap on A, and in both modes on B.
aea78997 has the planner that leaves late uploads out, but not [the remedies for late owners](late-owners.md), which came after it.

**The aim of twice hivemind's rate without DSL is missed:** the medians give 1.48 with overlap and 1.35 without. It would take 258 and 165 an hour, where this swarm allows 189 and 118.
With DSL they give 3.15 and 2.13. aea78997 reads 9% faster than c82c81d5 with overlap and 4% without, and the ranges do not meet. But that compares two machines, and two versions of the harness.

### Faster than its compute allows

Without DSL and with overlap, aea78997's epochs held 89 to 91 samples a second, where the scenario's peers should compute 86. That is 3 to 6% too many, and we did not find out why.
One guess is the harness, whose loop changed with the Python interface. At c82c81d5 it slept until each batch was due. Now it sleeps for the batch's time less the real work's, which it times once, while all peers start. If the work is quicker later, the peer runs fast.
Another is the edges of a stretch of only six epochs. Either way, up to 6% of our rate, and so much of the gain over c82c81d5, may not be the protocol's.
