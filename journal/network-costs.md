# What the network costs, and what QUIC took for a queue

At 400M an owner's network thread was full at about 590 Mbit/s, took 13.6 core-seconds a GB, and its owner was then replaced as collapsed.
The floor is about 5: that is what quinn alone takes to receive bursts of eight packets from 60 homes. The aim was 6.5, a full fibre link of 500 Mbit/s down and 300 up, and a gigabit each way for a server.

## The benchmark

`cargo run --release --example owner_costs` runs an owner on one core and 48 members on two others, through all of a node's stack but the protocol.
All figures are from a virtual EPYC whose other cores were overloaded, and whose three were often shared too. The same program's cost moved by a third from minute to minute.

Six runs of each in turn, of 3 or 4 s. "Before" is the commit "Add a benchmark of what an owner's network costs", one of whose runs died on a port that was taken. "After" had switches for the trials below, set as the code now is.

| | core-seconds a GB | Mbit/s, both ways together | wait of the slowest 1% of heartbeats, ms |
| --- | --- | --- | --- |
| emulated links, before | 8.1 to 11.0 | 464 to 596 | 79 to 166 |
| after | **5.9 to 7.0** | 648 to 737 | 99 to 198 |
| `kernel=true`, before | 6.7 to 12.7 | 282 to 695 | 83 to 222 |
| after | **4.4 to 6.5** | 475 to 748 | 108 to 608 |
| 8 servers that offer 3 Gbit/s each way, before | 3.0 to 6.3 | 350 to 2,540 | 99 to 2,467 |
| after | **1.7 to 3.1** | 693 to 4,602 | 18 to 134 |

The members' two cores held most of those runs back, and made their heartbeats wait. With the three cores to itself the owner carried 763 Mbit/s on emulated links and 786 on the kernel's, which is all that headers leave.
Heartbeats then waited up to 100 and 24 ms. Offered more by homes, one thread carried 1,647 Mbit/s in one run.

**A whole swarm gained less.** With one fibre owner of 48 real peers and 4 MB, its thread took 4.02, 4.37 and 4.24 core-seconds an epoch before, and 2.70, 3.79 and 3.42 after: a fifth less, where we had aimed at half.
A cable member took 0.27, 0.29 and 0.25, and then 0.20, 0.26 and 0.22. That thread also runs the protocol, which had changed a little in between.

## Each change by itself

`kernel=true up_mbit=50 down_mbit=450`, six runs of each in turn, with each change alone switched on.

| | core-seconds a GB: median, and range | |
| --- | --- | --- |
| none | 13.8, 10.6 to 14.9 | |
| one unwinding for the thread | 11.5, 9.2 to 12.7 | The guard against the library's panics threw one of its own at each poll |
| turns of 2 ms | 11.2, 9.3 to 13.4 | Only after eight wake-ups in quick succession, and only on Linux. A trainer or a sum ends the nap |
| an acknowledgement for 8 packets or 10 ms | 12.5, 11.1 to 16.3 | TLS refuses the parameter with which a stranger could then make noq panic |
| freed blocks under 256 kB keep their pages | 11.7, 9.7 to 15.7 | Six lab peers at 400M peaked within 1% of before, over one epoch |
| stamps, below | 16.5, 15.0 to 18.9 | They cost time. This was before their copy had a buffer that is used again |
| **all five** | **7.6,** 6.4 to 9.2 | |

The emulated link now moves its datagrams in batches, and the budget has faster maps. Neither was timed alone. recvmmsg, GRO and GSO were in use already.

| tried, and lost | |
| --- | --- |
| mimalloc (the commit "Try mimalloc") | 12.3 in the table above, so no better than keeping pages. Peers at 400M took 2 to 12% more memory, and small ones 14%, in one run each |
| turns of 4 ms, and an acknowledgement for 16 packets or 25 ms ("Try turns of 4 ms, ...") | Run side by side with the present values, the owner gained 2 to 3% and members 15 to 18%. But Linux's usual socket buffer holds 180 packets, which is 2 ms of a gigabit |
| taking frames without asking the other sources | Within the noise |
| a second thread | Not needed with 48 members. [With 120 it was](#a-second-thread) |

## Three faults that mattered more than the cost

**A queue on the way back was taken for the uplink's.** The budget read round trips. Those also grow when the peer's own downlink is full, when its receivers are uploading, and when its own thread reads late.
All three hold for an owner. In the benchmark one that received 480 Mbit/s sent as little as 52 of 300 after four seconds. In paused time, an upload beside a housemate's download got 0.44 of the line.

| way to time the way out | |
| --- | --- |
| a QUIC datagram with the time | It waits for the window, which would hide a real queue, and must be acknowledged itself. Not built |
| a UDP datagram of its own | Twice the packets back. Not built |
| the time of sending, in the connection id | Built first. A delayed acknowledgement still looked like a queue: DSL to 60 owners took 1.5 times the least, and one setting made fibre's first upload eight times as long |
| **the time at which the last packet came, in the connection id** | 0.96 of the line beside the download. It takes four bytes a packet, and older peers leave them alone |

An old owner with new members, and a new owner with old members, both filled the owner's downlink in the benchmark. Between an old peer and a new one the round trip counts, as before.

**A connection that its pace held back was not counted as limited,** so the budget did not grow. With real timers one connection stayed at 28 to 59 Mbit/s of 300 in four runs of five, and now reaches 289.
Paused time has no late timers, so only `owner_costs members=1 down_mbit=300` shows it, and no test does.

**On a full thread, messages piled up unread.** tokio polled the protocol once for 61 tasks, and it took 32 frames each time, which was fewer than came. No packet was lost and no queue stood, yet heartbeats waited 2 s.
We first blamed the streams' equal priority. Messages do now go before chunks, but that changed nothing here. The protocol now takes 128 frames for every 16 tasks, at no cost that we could see.

## Short uploads

`short_uploads` in `quic/tests/epochs.rs` plays five uploads with rests of 3 s between, in paused time. Each figure is the time over the least possible, for the first upload and then for the last three.

| an upload of 2 s | before | after |
| --- | --- | --- |
| DSL, to 10 owners | 1.01, 0.99 | 1.02, 1.00 |
| to 24 | 0.98, **1.23** | 1.03, 0.99 |
| to 60 | 1.20, **1.54** | 1.09, **1.14** |
| cable, to 10 | 1.06, 0.99 | 1.05, 0.99 |
| to 60 | 1.16, 0.94 | 1.07, 0.96 |
| fibre, to 10 | 1.38, 1.00 | 1.24, 1.00 |
| to 60 | **2.31,** 0.96 | **1.69,** 0.94 |
| to 12, during a download | 1.98, 1.00 | 1.27, 1.00 |

Figures under 1 come of counting the farthest owner's round trip in the least. So a rest costs nothing, since the rate is kept through it, but a newcomer's first upload on fibre is slow.
Its steps are now twice as long until it first meets a queue. Steps of 50% made a queue of 57 ms on cable, where the tests allow 50.

**What got worse.** In `many_lines`, 30 receivers behind a router's queue of 15 ms now get 0.76 of the line and not 0.84, and at 150 ms 0.67 and not 0.86. We blame the larger bursts that fewer acknowledgements release, but did not trace it.
On the second of those a housemate keeps 0.33 and not 0.51. Alone on the other lines, the peer's share fell by 0.05 at most. That was measured before the longer first steps.

## What stands in the way

By `perf`, on the kernel's sockets the owner's time is now 37% in noq's protocol and cipher, 24% in the kernel, 18% in the links' tasks, and the rest in noq's tasks and tokio. No function has over 6%.
For 786 Mbit/s it sends 10,800 times a second, so a turn finds only a few packets for each connection. Driving noq-proto from one task of our own might save a sixth, and would need no unwinding at all.

**A member is far from its floor:** 12 to 16 core-seconds a GB, where 0.4 an epoch at 400M would be under 6. A third of its time is waking and tokio, for a few packets each time.

Not measured: a member's cost at 400M on idle cores, real uploads by QUIC against TCP, and the memory of a Python peer. That has an arena for each thread, and [may now keep](one-state.md) up to 0.4 GB more.

## A second thread

Among 128 real peers at 400M, a fibre owner's thread ran 74% of the time while its group summed, at 13 core-seconds a GB. `owner_costs members=120` costs as much, and there one thread no longer fills the link.
By 722 samples of `perf`, **39% of that thread was the lab's emulated link,** with its system calls. QUIC's tasks were 43%, and the links' 14%. The real peers' share was not measured.

So [QUIC's tasks move](../crates/node/src/turns/relief.rs) to a second thread while the first takes over 85% of a core, and come back when both take under 80%. A peer that is never so busy has no such thread.
The protocol, the links, all timers and the emulated link stay. A peer that cannot get a whole core stays on one thread, and a second thread that is late gives its tasks back, so overload is still judged by the protocol's own lateness.

Three runs of each in turn, with `owner_cores=2 warm_up_s=4 seconds=3` and four cores for the members. The last three rows are from a version that moved at 70% and back at 50%, and left timers where they were made.

| | Mbit/s, both ways: before | after | core-seconds a GB: before | after |
| --- | --- | --- | --- | --- |
| emulated links, 48 members | 757, 759, 733 | 760, 702, 763 | 6.5, 7.7, 6.6 | 6.7, 7.4, 7.8 |
| 120 members | 479, 543, 603 | **766, 762, 754** | 16.7, 14.4, 13.0 | 11.0, 10.7, 11.5 |
| 120, a gigabit each way | 1,237, 965, 1,144 | 1,445, 1,896, 1,388 | 6.3, 7.5, 6.9 | 5.4, 6.5, 5.3 |
| at 70%: emulated links, 120 members | 474, 684, 591 | 734, 744, 763 | 16.4, 11.0, 13.2 | 11.4, 14.1, 14.9 |
| the kernel's sockets, 120 members | 716, 839, 667 | 836, 833, 820 | 10.5, 5.8, 10.9 | 9.2, 8.7, 10.2 |
| the kernel's sockets, 24 servers | 3,068, 3,528, 2,728 | 3,452, 3,493, 3,744 | 2.6, 2.3, 2.9 | 3.0, 3.0, 2.8 |

**Much of the gain is the lab's.** On the kernel's sockets, which are the product's, it was an eighth on average, and servers cost 14% more. The present version's runs on those sockets were spoilt by compilers on the same cores.
They showed no gain: 806, 777 and 393 became 759, 657 and 293 with 120 homes, 868, 1,270 and 1,219 became 1,373, 1,578 and 674 at a gigabit, and 3,358, 2,884 and 2,526 became 3,225, 2,724 and 3,047 with servers.

| tried ("Try a second network thread, with switches") | |
| --- | --- |
| moving at 70% | An owner of 48 that one thread served then cost up to 23% more, for nothing |
| leaving the endpoint's task on the first thread | One run each: 6,000 Mbit/s from servers against 4,193, but 13.7 core-seconds a GB against 11.2 with 120 homes. On the kernel's sockets the second thread seems to be the full one, so this deserves more runs |

The node's tests are too light to move a task, so we also ran them with tasks moved at random. That found bytes sent after a leaving peer's last count of them. The second thread now ends before that count.
Not measured: a whole swarm, where an owner at 74% moves its tasks only in its bursts.
