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

**The sixth.** Eight cores did not close the gap, and TCP nearly did. On one machine a fibre owner's network thread takes 12 ns a byte, but
there is only one group, and other work hides any queue. What do the owners wait for in `gathering`: their cores, QUIC's rate, or the tunnels?

**The seventh.** They waited for their network's thread. Do the changes that relieve it end the false evictions, and how near
is the recalibrated simulator, with `factored` and with `lean`?

**The eighth.** What does the released code close over twenty epochs on new seeds, and with owners killed at a round's peak?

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

[The network's thread](#the-networks-thread) has what came of that. This section and the next three are from before it.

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
- **The step is still charged double.** The commit "Charge the owners' step what real peers take to apply it" made it 0.25 s, and was reverted.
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

## The network's thread

We logged every peer's chunks, its budget's rounds, and its network thread's running and waiting time. Seed 13, 100 machines, **one short run each,** so a few an hour are noise.

| | epochs | an hour | owners replaced | a fibre peer's network thread: running, waiting for a core |
| --- | --- | --- | --- | --- |
| 31daad28, `factored` | 2 | 146 | 7 | 47%, 16% |
| the same by TCP | 4 | 182 | 0 | 33%, 11% |
| by QUIC, with an acknowledgement for eight packets and the arithmetic at `nice` 5 | 3 | 156 | 3 | 50%, 12% |
| with all the changes below, and a better forecast | 3 | 169 | 0 | 39%, 10% |
| the same with `lean-1of8` | 5 | 212 | 0 | 36%, 11% |

**The roofline.** A fibre owner has 15% of a group of 50. It takes about 300 MB in an epoch, which is 5 s of its downlink, and sums 2.4 billion values, which is 10 s of a core at the 4 ns that we measured.
Its network thread was full at about 400 Mbit/s, or 19 ns a byte. Of that the cipher was 4%, noq a fifth, the kernel and its page faults over a third, and the rest was flat. The tunnel between the machines took two thirds as much again.
While four threads summed, the network's had half a core, and packets waited over 100 ms in its socket. Its uplink then seemed to have collapsed, it was evicted, and the epoch took 26 to 29 s.

| change | its gain |
| --- | --- |
| Fewer acknowledgements. TLS now refuses the parameter with which a stranger could make noq panic | In one owner's steady 130 Mbit/s, the thread fell from about 54% of a core to 45% |
| A large model's arithmetic runs at `nice` 5, on Linux | While it summed, the thread waited about 35% of the time and not 48% |
| The emulated socket hands over many datagrams at once, as the kernel's does. noq reads for only 50 µs at a turn, so single ones had kept a backlog from being batched | Not measured alone |
| On many hosts, the emulated link has its own thread. That also takes the system calls off the network's thread, where a volunteer's peer has them | With the row above, 45% to 35%, and 490 Mbit/s at 70%. The machine's total did not fall |
| Freed blocks under 64 kB keep their pages | Page faults had been 6 to 12% of the thread. Not measured alone. Peak memory did not rise |
| An owner that is still faster than most is not evicted | Not measured alone |

**Wrong guesses.** That the gap was in `gathering`: that stage includes the head start, and so any late upload. Without evictions the loss is spread along the whole chain, since every job takes up to twice as long in mid-round as on idle cores.
And that the step was charged double: in mid-round it takes what was charged.

| job in mid-round, before the faster kernels | median | on dialable fibre | was charged | by the new rule |
| --- | --- | --- | --- | --- |
| encode, s | 1.0 | 1.9 | 0.5 | 1.0 |
| sum, ns for a value and a core | 3.9 | 4.1 | 1.9 | 3.9 |
| Muon, over `Shard::cost` | 0.73 | 0.82 | 0.5 | 0.65 |
| apply the step, s | 0.43 | 0.63 | 0.52 | 0.50 |

One rule fits all four: four threads are twice as fast as one. The rates of `factored` were then lowered by what its faster kernels gain.

Not tried: another allocator, reusing the optimizer's buffers (page faults are a fifth of its time), uploading while encoding, and holding the optimizer's state only once.

## The result

At 71faef38, with the new costs in the simulator, on new seeds. 100 online with churn, each on a virtual machine of four cores, and packets of 1,500 bytes. Each row is one run.
None broke a promise. The checker compared hashes and samples, and recomputed no update.

| codec, seed | epochs | an hour | simulated | median and longest epoch, s | owners replaced | peak memory, GB: median, most |
| --- | --- | --- | --- | --- | --- | --- |
| `lean`, 7101 | 20 | **181** | 221 | 19.4, 25.0 | 20 | 1.8, 2.8 |
| `lean`, 7102, with two deaths | 19 | **175** | 214, without them | 19.8, 28.5 | 22 | 1.8, 3.4 |
| `lean-1of8`, 7103 | 8 | **203** | 220 | 17.4, 20.1 | 3 | 1.8, 2.7 |

A fibre owner was killed while it summed, and later a keeper just after its step. Each came back after 20 s.

**With `lean` the simulator is still not within 10%:** real peers close 18% fewer epochs. With `lean-1of8` they close 8% fewer.
On seed 7101 `gathering` took 5.4 s and not 2.8, and `fetching` 1.0 s and not 0.5. In most of its first twelve epochs a group's owner was evicted as *stuck*.
**That is not traced, and is the next thing to look at.** The eight epochs of seed 13 above had no eviction, but the rules for it in `allreduce/` changed in between, and so did the machines.

## Headers, and the long epoch

Commit 68d8e1cc charges 62 bytes for each full packet, or 4.4%. **It is reverted, so the simulator's links are still that much too fast.** With it, and its other change below,
`epochs_close_on_time_in_a_swarm_of_many_groups_whose_owners_keep_dropping_out` had an epoch of 70 s where 60 are allowed. **That is a fault of the system, and it is not fixed.**

We traced the earlier 65 s epoch of the keepers' test. Churn stayed low for 43 s while dozens of owners were lost, since only the keepers' dropouts count, and each new leader of the round counts from zero.
But counting every delegate's dropout did not help. These are the longest epochs of that test's swarm on seeds 1 to 16:

| | median | the three worst |
| --- | --- | --- |
| 31daad28 | 33 s | 50, 52, 57 s |
| with headers, the new costs, and every dropout counted | 31 s | 45, 45, and no epoch in 80 s |

In that last run, on seed 5, the round's leader fell asleep four times, once just as the sums were gathered. So both tests pass by their seeds, and any change of timing may fail them.
