# Real peers at 400M

The step at the owners, the fitted codes and QUIC had only been simulated at full size.

**The question for many machines.** One machine holds about fifteen such peers, which is one group: no second level of
several sums, no draft that spreads through a hundred peers, and a few owners with all of Muon's work. With 100 online, each
on a machine of its own and with packets of 1,500 bytes, is the simulator's rate within 10% of the real one, and in which
stage of the round do they differ?

**The second question.** The first run was 13% slower than the simulator, mostly in uploads by QUIC. Two faults of its
controller were then found in paused time. A shared machine's delays look like queues, so it cannot say whether those
were the cause. Do the fixes close the gap, and what does each piece of arithmetic take on four idle cores?

**The third question.** The round now overlaps its steps, and relies on forecasts of uploads that the simulator makes
nearly exact. Does that hold with real QUIC and the codec `factored`, and do the promises hold when the round's leader, a
keeper or a group's owner dies in mid-round?

**The fourth.** That run was a third slower than the simulator, and its fibre owners were short of cores, which they share
with the tunnels between the machines. Is the gap still there if they have eight cores, and by TCP?

**The fifth.** Most of the remaining loss came with owners that were replaced though sound. Does a longer doubt end that?

## On a hundred machines

`lab run scenarios/lexicon-400m.toml --online 100 --hosts ...`, seed 13, with churn: one peer on each virtual machine of four EPYC cores, joined by tunnels
that use those cores. **Each row is one run,** and the machines differ between runs: in two that we looked at, the median one lost 2 to 3% of its time to its host, and the worst a fifth.
No run broke a promise. The checker compared hashes and samples, and recomputed no update.

| code | epochs | an hour | median epoch, s | simulated | owners replaced |
| --- | --- | --- | --- | --- | --- |
| 1dba4433 with streamed encoding, `fitted` | 12 | 163 | 21.6 | 187, 19.1 s | 2 |
| the same by TCP | 6 | 176 | 19.8 | | none after the first epoch |
| with wide vectors, shards side by side, and the first two fixes of QUIC | 12 | 169 | 20.7 | | 5 |
| 01ee01c6, which overlaps the round, with `factored` and all fixes of QUIC | 10 | **145** | 21.6 | 214¹, 16.8 s | 86 |
| the same by TCP² | 7 | 192 | 18.3 | | 6 |
| by QUIC, with eight cores for fibre | 12 | 178 | 18.9 | | 37 |
| **with a longer doubt**, on four cores | 8 | **173** | 19.2 | 214¹, 16.8 s | 10 after the first epoch |
| and with eight for fibre | 8 | **177** | 18.5 | | 5 after the first epoch |

¹ With the step charged 0.25 s, as below. ² We listed too many hosts by mistake, so no newcomer came, and the merge calls the run failed for the missing logs.

**So the simulator is not within 10% of the overlapped round:** real peers close 17 to 19% fewer epochs, and their median epoch is 10 to 14% longer.
Most of the gap is in `gathering`, which takes 5.6 to 6.3 s and not 2.3. A fibre owner now takes the last uploads at up to 500 Mbit/s, sums on four threads and
sends its sums, all at once. Its network's thread, which also emulates the link, took half of its processor time. The simulator charges nothing for that, nor for packets' headers.

Such an owner fell behind and was replaced at once, and the parts that were sent again slowed the next. Where owners step a large model, one must
now seem slow for about 3 s first. That gained 28 an hour on four cores, and nothing on eight.

Not tried: a lower priority for the sums than for the network, fewer acknowledgements, or QUIC on a thread of its own. Its profile is flat, with 6% in `malloc`.

**Deaths,** on seed 401 before the longer doubt. The script was to kill the host of epoch 4's leader for 15 s, and so killed each successor too: 20 in 64 s, with nine of the ten dialable fibre peers.
That epoch took 110 s. Later a keeper was killed just after its step, and a group's owner frozen for 20 s while it summed. No promise was broken, no excuse used, and all caught up within 31 s.

**On one machine,** 10 and 16 peers kept the promises, but other work starved them, so their pace says nothing.

## Arithmetic

Wall time on four cores, from the lines that a peer logs under `RUST_LOG=swarmstep_node=debug`.

| job | median | 90th percentile | the simulator charges |
| --- | --- | --- | --- |
| make and encode a contribution, `fitted` | 0.19 s | 0.27 s | 0.21 s |
| the same, `factored` | 0.60 s | 1.0 s | 0.50 s |
| sum, for each value of each part and one core: `fitted`, all chunks at once | 0.9 ns | 1.2 ns | about 1.4 ns |
| `factored`, a few chunks at a time, which leaves threads idle | 4.5 ns | 8.0 ns | about 2 ns |
| Muon on four to six shards, over `Shard::cost` | 0.38 | 0.61 | 0.5 |
| decode, apply and hash the step | 0.21 s | 0.29 s | 0.52 s |

- **Shards side by side** took the stage `drafting` from 1.8 to 1.2 s. Four threads on one matrix had been only twice as fast as one.
- **Wide vectors** for peaks, norms and the subtraction took applying a step from 0.26 to 0.22 s, with the same bits. BLAKE3 hashes 6.9 GB/s on a core.
- **The step was charged double in these runs.** The commit "Charge the owners' step what real peers take to apply it" made it 0.25 s, and was reverted. That charge is now back.
  With it, `epochs_close_on_time_though_keepers_keep_dropping_out` had an epoch of 65 s where 60 are allowed. That was not traced, and any change of timing may show it again.

## QUIC

By TCP, every class's median upload but fibre's was within 1% of the simulator's. By QUIC cable took 5 to 9% longer, and DSL 13 to 39%. The controller had been tried only on steady floods.
`many_homes` in `quic/tests/epochs.rs` plays an epoch's traffic in paused time, and showed three faults. Shares are of a DSL uplink, of which headers leave 0.977.

| fault | case | before | after |
| --- | --- | --- | --- |
| A round that spanned a rest carried nothing, and was taken for the line's speed | an upload during a download | 0.64 | 0.97 |
| The least round trip was a short packet's, so a full one's own delay counted as a queue | full packets 8 ms late | 0.76; cable 0.52 | 0.98; 0.98 |
| The rate was split equally among connections, though owners' shares differ sixfold | 3 of 12 owners have two thirds | 0.76 | 0.97 |

We took the first two for the cause, but the next real run's uploads were no faster. Its traces showed the third. The first fix for that offered each connection all that the others
left, and 30 that began together then overflowed the queue: 0.70 of a line with 150 ms and a 15 ms queue, against 0.93 before. Each is now offered a share of it, which gives 0.86 there, and leaves a housemate 0.51.
In the last real run, with eight cores for fibre, undialable cable and DSL took 4 to 5% longer than simulated, and dialable ones 12 and 18%.

## Memory

The node copied a whole sum before it encoded it. Now it encodes each chunk as Python hands it over. The lab's peer, which keeps no sum, takes 1.8 GB, and 3.0 GB at most (3.4 amid the deaths).

With PyTorch on the CPU (`bench.full_size --kind muon --peers 2 --dialable 1`, stopped early), in GB beside the trainer:

| | 151M | 400M |
| --- | --- | --- |
| a peer that owns nothing | 1.5 | 3.9, over its first epoch only |
| one of three or four owners | 2.3 to 2.8 | |
| the only owner | 4.1 | 10.5 |

We had blamed the copy for the 2.1 to 2.8 GB that were measured earlier at 151M. **But those figures did not fall.** They were of owners, who hold their shards' optimizer state twice until the seal:
6.4 GB at 400M, divided among them. We have no run with the copy of a peer that owns nothing, so what streaming saves there is not measured.
