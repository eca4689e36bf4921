# What the fuzzer found

`swarmstep lab fuzz --seeds A..B`. A seed is a swarm of 1 to 200 peers and a storm of faults. Any change to the protocol
changes how a seed plays out, so the seeds below failed on the commit before their fix, and only there.
Up to [Fuzzing what ships](#fuzzing-what-ships), seeds are those of the generator of c82c81d5, which that commit still has.

| commit | seeds | failed |
| --- | --- | --- |
| 00d67c8, the first | 0..200 | 1 |
| a7e80a4 | 0..2000, not quite all | 23 |
| fb9ded4 | 0..2400 | 9 |
| b141745 | 0..10000 | 6 |
| 25a436b | 0..20000 | 4, none below 10000 |
| 3e47400 | 0..40000 | 16, none below 10000 |
| 35a08df, 7c21898, 342f440 | 0..20000 each | 4 each, one of them below 10000: 2995, 6668, 4739 |
| 9eee316 | 0..40000 | 9, none below 10000 |
| 3fecc67 | 0..10000 | none |

The first 10,000 have had the most attention, so the rate on fresh seeds is the honest one: about 3 in 10,000.

## A promise was broken

| seeds | promise | bug |
| --- | --- | --- |
| 1986 | 5 | A holder deleted its copy of a saved checkpoint, because it had never listed that copy and so took it for unsaved. Whether a checkpoint can be saved now follows from its seal alone |
| 837, 1709 | 4 | A restarted peer that could not write its mark summed for others before it had announced any state |
| 173, 207, 2931, 3058, 9330, 5875 | 4 | The swarm sealed faster than its peers could be served. See below |
| 8527 | 4 | A straggler asked for ever for chunks that a donor had dropped, and took the refusals for a busy donor |
| 4263 | 4 | A new address was written down only every 20 s, so a restart lost the only way back |
| 12415 | 4 | An uplink estimate that was far too high left room in the window, so it was never lowered |
| 2995 | 4 | Old addresses were probed at random, and the only live one was missed for a minute. Now they take turns |
| 6668, 4739 | 4 | Addresses died with the peer that knew them. Hints are now kept, and a joining peer inherits its informer's |
| 143841 | 4 | Thirty stragglers each replayed seven updates from their only donor, where the state was the size of one. Beyond three updates they now take whichever is smaller |
| 28993 | 5 | One state was held under the seals of two branches, and deleting one file was reported as dropping it |

## The swarm stalled

| seeds | bug |
| --- | --- |
| 93 | A dead round lived on by hearsay: each peer that heard of it gave it 13 s more, and told the next. News of a round now carries its age |
| 154684 | Two rival seals of one epoch each lost their only holder. A peer remembered one tip that it had given up, so giving up either let it follow the other again, for ever. It now remembers 32 |
| 342, 1330 and others | A donor of wrong bytes was shunned for good, but could be the only source of a chunk |
| 1977, 2384 | A contribution whose peer had lost its seat was forecast to arrive at once, for ever, so nobody topped up |
| 925, 1120 | One peer mustered alone and began to upload, and so kept 29 guests waiting for its whole epoch |
| 6181, 9083 | Every trainer had been poisoned once, so none was forecast, so none was asked for a sound gradient |
| 19808 | A group's four hosts died while most deciders lived. The round called itself working with no group in it |

Three of these say the same thing: a round can look alive and go nowhere. So besides each fix, a round that has been
about to close for 25 s is now given up, whatever the reason.

## Sealing faster than the swarm can follow

This took four tries. When one home uplink is the only dialable peer, it is also the only decider. It has each update at
once, and seals the next while the others are still fetching the last.

1. *Hold the seal while one seated peer in 16 is behind, for at most an epoch.* Those who fell out of the roster were no
   longer counted, and never got back.
2. *Count guests too, but hold only while the host's own uplink is full*, so that a peer that is slow by itself sets no
   pace. Stragglers then took the busy donor for a missing one, and began to download the whole state as well.
3. *Take "busy" as a sign of life, and fetch the oldest update first.* The last few of 46 still fell under the one in 16.
   The threshold is now one straggler for every 16 peers that could serve it.
4. *Give any seated peer 3 s*, since after a hold the next epoch's samples are ready and it closes in half a second.

Seed 2931 came back once more after that, and for another reason: a freeze had stopped the host measuring its uplink, so
it never thought it full.

## What failed next

Eight of the 30,000 seeds from 10000 on failed at 9eee316, all against promise 4. None gave a wrong answer. We thought
that in five of them the swarm could keep the promise only by not sealing. They were two bugs, and pass at b295868:

| seeds | bug |
| --- | --- |
| 26968, 37643, 37691, 38224 | The only dialable peer served wrong bytes half the time, and was shunned for 4 s after each wrong chunk. A peer now shuns a donor only if it has another. (37691 had stopped failing before that, by chance) |
| 35737 | A slow update made peers ask for the state as well. When the update did come, that stalled download was all that they lacked, so they gave up the tip. It is now dropped instead |
| 270, once the charter named a codec and so dealt other roles | A dialable peer moved 3.9 s before a cut, and its new address would only have come with the next roster. A group's host now passes it on at once, and members write it down |

These were not fixed then:

| seeds | what happens |
| --- | --- |
| 12990, 28336 | The only way in moves a few seconds before a kill or a cut, and the new address has not reached everyone. (28336 now passes, by chance) |
| 29154 | Two newcomers that could have been told of each other were not. One had gone to sleep before the other came, and everyone whom both knew was then away or cut off |

There the checker takes an address as told the moment that it could have been. We left the checker as it is.

At ed3b36b, after the work on speed, seeds 0..10000 pass, and two of the next 20,000 fail: 12990 as above, and 25230, in
which a peer is two epochs behind after a link is throttled to 0.78 Mbit/s in a swarm with one dialable peer. That one is not
traced further. On the way, the donors' ration and a shorter wait for stragglers each broke promise 4 on a few seeds in 10,000
([five-donors.md](five-donors.md), [changed-tests.md](changed-tests.md)). The 300 seeds of `make test` caught neither.

With codecs, 2 of the seeds 1000000..1010000 failed promise 4 at 54bd3fe: 1009080, after nine tenths of the swarm was wiped, and
1009535, where a peer came back on an old disk and went on alone. In both the peer was late to find the others. Neither is
traced further. At c936895 the same two fail, while seeds 0..10000 pass, and so do 4,000 with `--one-state`.

## From 2 in 10,000 downwards

At 532af87, 20 of 96,000 fresh seeds failed. Most had one of three causes. A seed that passes after a change proves little,
since any change moves its timing, so each cause has a test that fails without its mend.

| seeds | bug | test |
| --- | --- | --- |
| 106238, 106870, 1104937, 1109674, 126708, 28336 | A guest's address, or that of a group's host that had moved, reached the others only with the next roster, and a cut came first. Every address that the roster does not give is now written down and told to all neighbours (`gossip.rs`). That replaces the host's notice of moves | `only_way_in.rs` |
| 1009080 | After 143 of 159 peers were wiped, each survivor probed their addresses one at a time, and all in the order of the same search. Each now greets its whole book in 30 s, or in 3 s for every head, in an order of its own | `tests/addresses.rs` |
| 25230, 115515, 122099 | The only server was throttled, or served wrong bytes, and sealed on because its uplink did not look full at that instant. With three servers or fewer, a seated straggler now gets up to 45 s whatever the cause (`forbearance.rs`) | `sole_server.rs` |

For the last we first tried to judge the uplink better. On 1,200 storms that only throttled or spoilt a swarm of at most
three servers, these many failed:

| rule | throttled, of 600 | wrong bytes, of 600 |
| --- | --- | --- |
| as it was | 19 | 4 |
| a link also counts as full if its chunks are far apart, or several receivers wait | 14 | 4 |
| and stays so for 3 s | 9 | 2 |
| and the seal waits whenever half the swarm lags | 7 | 2 |
| none of those, but forbearance (swarms of up to 16, not 24, where the old rule failed 18 and 4) | 4 | 0 |

## Words behind chunks

At 3277380 one of 10,080 fresh seeds failed: 400473. The only server's *downlink* was throttled, so a member's check-ins waited 13 s
behind its own chunks. The server went on hearing bytes, but dropped the member after 10 s and sealed twice. That was no rare
case once we aimed at it: one server, two members, 1.5 MB, and 28 s at 0.6 Mbit/s each way, over five seeds, eight moments and both stalenesses.

| with three servers or fewer, a seal also waits for | runs of 80 that break promise 4 |
| --- | --- |
| nothing more | 67 |
| a member that is off the rolls while its bytes come without words | 28 |
| and for 3 s after, since the first words to come are old | 10 |
| and a guest that is one epoch behind, as those who gave the server up come back as guests | 1 |

The seed changes little here, so those are nearer sixteen cases than eighty. An earlier try, waiting 20 s for stragglers that fall
silent, left 11 failures of 12 in 2,000 throttled storms, and was dropped.

All three are in, and are paid for from the same forbearance. `sole_server.rs` has eight of those runs. We did not trace the last one.

The next 10,080 fresh seeds passed (5cbe43d), and of those after them one failed (e6ececf): 604990, with `--one-state`. It was 294278's
case. A seal sat in the throttled server's queue, so nobody checked in within the 1 s that the next seal waited. With few servers
it now waits up to 10 s for members whose bytes still come. Of 96 runs like those above, with only the uplink throttled and
0.35 to 1.5 MB, 39 broke promise 4 before and none after.

## Lost addresses, again

With the first two mends, 2 of 48,000 fresh seeds failed at a2c0b78: 201661 and 243439. With all three, 3 of about 48,000
others failed at 6bef58d: 267204, 285741 and 294278. At 38d02fb none of 50,080 did, but at e00b87c five of the seeds from
5000000 on failed. Each cause below has a test that failed before its mend, in `crates/lab/tests/only_way_in.rs` or
`crates/protocol/src/tests/addresses.rs`.

| seeds | cause | mend |
| --- | --- | --- |
| 5004449, 5021219, 5040817; earlier 109757 and 201661 | A peer that had started or moved told nobody its address until it had been called back, 13 one-way trips after it dialled. It, or the peer that it had dialled, was gone 0.9 to 1.7 s later | Its hello names its port, and the listener passes the address on at once, as *untested* (`gossip.rs`) |
| 5001188 | A wiped peer's invitation led only to another island. Its own island greeted every old address but those in its roster, and that roster lasted for an epoch of 95 s. Kademlia usually hid this | After 20 s the swarm key's host greets the members that are missing (`round/absentees.rs`) |
| none: found by reading | A peer with no roster, such as a wiped way in, neither passed addresses on nor wrote them down | It does, while it knows at most 16 |

Most untested addresses are behind a NAT and lead nowhere. So a peer takes at most eight in 30 s, and forgets one as soon as a
roster seats its peer without an address. We did not try the simpler rule that only a peer that has been dialled before names
its port, since it does nothing for a newcomer.

With these mends, on the code before anchors, all 22,381 seeds of 6000000..6030000 that have at most 16 peers passed. At the old rate
about two would have failed, so that is weak evidence.

Seed 5043283 broke promise 5. The swarm key's host slept for 88 s, then read a report that had waited in its socket, took it
for fresh, and called a checkpoint saved that two of its three holders had since deleted.

In seed 2050541 the only way in moved 1 ms after a cut had healed, and the checker took that for time enough to talk. No system
could have, so its rule was [replaced](changed-tests.md#a-healed-cut).

## Wrong steps

At e00b87c, `--wrong-steps` failed on seeds 36, 70, 94, 184, 204, 302 and 363 of the first 400. Each time the machine that
erred was its round's only decider. Now a sole decider takes the step twice, and proposes only if the results agree
(`replica/rehearsal.rs`). On the code before anchors, none of the 400 then failed, with `--one-state` or without, nor did 10,524 fresh
seeds of up to 16 peers. Two simulated peers with the 400M model close 84.9 epochs an hour, as before.

The aimed test (`crates/lab/tests/wrong_steps.rs`) found a second bug, which the storms had missed because at most a quarter of
their machines err. A decider kept its wrong result, and a round that was begun again came to the same update. So three deciders
that had erred for 40 s never sealed again. A result now counts only in the round for which it was computed.

We considered having the other members check a sole decider, which would also catch a machine that errs the same way twice. We did not
build it. The seal would wait for a member's download, and would need a timeout after which it is believed unchecked. Two
peers that disagree cannot tell who is right. And the same machine's sums are not checked either.

## With anchors, and short uplinks

From seed 10,000,000 on, a third of the swarms have several groups, a third are short of uplink, and the storms have blackouts, old disks
and rollbacks. The checker is [stricter](checking-one-history.md). Each row has seeds that nobody had seen, and the mends between the rows are
[here](one-history.md#what-the-fuzzer-found), [here](checking-one-history.md) and [here](short-uplinks.md). The checker was
[loosened](changed-tests.md) between them too, where it had blamed sound runs.

| commit | seeds | failed |
| --- | --- | --- |
| 6cdc1f7 | 9,600 | 127 |
| between 6a83995 and 462ec17 | 9,600 | 15 |
| 462ec17 | about 12,000 | 15 |
| bd19fdc | about 12,000 | 12 |
| c7b5641 | about 10,000, not all read to their end | at least 11 |
| 411883d | about 10,000, stopped before their end | at least 3 |
| f915479 | 100,000: 11000000..11100000 | **31** |

**A seed that passes may have lost a saved checkpoint.** In 694 of 97,500 of those storms, more disks were put back to old copies than the
voters bear, and the log forked. The checker then demands only that a recovery makes it one again. In about a tenth the fuzzer had to order a recovery,
because a quorum or every state was gone for good.

## What still fails

We aimed at no failure in those 100,000, and missed. These fail at f915479:

| seeds | the checker says | what we know |
| --- | --- | --- |
| 11001102, and 10320146 from an earlier batch | After a pause, an epoch below the saved one is told as backed | The pauses were of 0.5 to 1.5 s, which a peer cannot tell from a late timer. It was one epoch behind, on the right branch |
| 11058289 | After a start, an epoch is told from below a saved checkpoint that the peer knew of | A leader was killed in the instant in which it made the anchor, so the others never got it. The answer was not backed, and was put right 0.7 s later |
| 11079269 | A saved checkpoint is deleted too soon | A slow holder that had signed no receipt for it made room in the instant in which it was saved. The three who had signed kept it |
| 11023375 | The same | It seems to be the checker's mistake: a peer that was cut off made a state with the same bits under another seal, and dropped that |
| 11000240, 11014393, 11033217 | A blackout loses more than one epoch | The first has old disks, and is not traced. In the second, six of nine voters had old disks and made an anchor among themselves. The third seems to be the checker's mistake: those epochs had gone with a wiped disk long before |
| 11006165, 11011128, 11013961, 11019926, 11022332, 11049527, 11028131, 11090224 | A peer waits without cause, 60 to 70 s after the last churn | Not traced |
| 11009192, 11024906 | Two peers are on rival histories after a minute | Not traced |
| 11002103, 11003539, 11004194, 11016001, 11024082, 11042818, 11044663, 11047811, 11062743, 11067063, 11077278, 11078120, 11094352, 11099535, and 10287349, 10320865 | An undialable peer is two or more epochs behind | Not traced. Most of these swarms have under ten peers |

A peer's first words take a handshake of three round trips (TCP, Noise, hello). The checker allows one one-way trip, since
another transport could do with that. So promise 4 is still broken if the only peer that could introduce two others goes for good
between those two moments. To measure that, a newcomer dials a founder that three undialable peers depend on, a one-way trip
takes 0.2 s, and the founder is killed at one of 60 moments, 0.1 s apart:

| promise 4 is broken if the founder is killed this long after | at e00b87c | now |
| --- | --- | --- |
| the newcomer starts | 0.25 to 2.55 s | 0.25 to 0.95 s |
| a cut between them heals (as in seed 285741) | 0.05 to 2.55 s | 0.25 to 1.35 s |

Words that wait behind chunks on a throttled link lengthen it, as in seed 243439. A shorter handshake and streams with priorities would narrow
it, and a public place to look for the swarm would close it.

A lone server whose uplink cannot carry an update in an epoch can still leave its only guest behind, if the guest's uplink is
[not much faster](short-uplinks.md#still-open).

These causes are known and not removed:

- Seed 10210636: the only dialable peer comes back to undialable ones that have each gone on alone. It must fetch a state, is not waited
  for in the first 15 s, and then serves the others over one thin uplink. Together that took just over a minute. The seed now passes by chance.
- Seed 10244652: two of eight servers are throttled to 0.76 Mbit/s, and a member gets a seal over 6 s late. The host waits only a second
  for members that it has not heard from, and sealed the next epoch 0.8 s before that member had applied the last.
- Seed 10201597 at c7b5641: 137 undialable peers start at once with one live server, whose rounds regroup for 40 s. A peer that then mustered
  alone caught up 6 s late. Its scenario passes with 18 other seeds, both before and after that commit. We did not trace the regrouping.
- Seed 10266807 at bd19fdc: a peer in a round of its own is sent the swarm's seals three times in 36 s, and drops them. With a fresh anchor and
  a working round it takes only seals that are inherited from the anchored head (`is_proven` in `peer/fork_choice.rs`), and the swarm had
  mustered since. That rule keeps forged seals out, so we left it. The seed now passes by chance.
- Seed 10262202 at bd19fdc: a peer whose disk was full until 13 s before had yet to announce an epoch. It was still fetching updates from a sole
  server on 6 Mbit/s. We did not trace why the seals went on without it. The seed now passes, perhaps by chance.

After a blackout, with somebody still away, a swarm may wait its minute for a newer state that it would not use. A holder's disk
shows that its mark is from a branch that has lost (seed 10242933, mended). A peer that stores no state has only the number, so
the swarm still waits for its mark, and the checker blames that if the losing branch's state is in reach. The mark would have to
name its seal. This is read from the code: no seed is known for it.

## With disk faults added

"All five" is `--add empty-folders,old-disks,full-disks,hung-disks,failed-reads`. None of these seeds lost data or answered wrongly.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 218 | `old-disks` | waits for votes | A voter whose own minute was over named the wrong wait: [LATE 31](bugs/late-31-wrong-wait-beside-a-sleeper.md) | mended |
| 440 | `empty-folders,old-disks`, or `empty-folders,full-disks,hung-disks` | waits for votes, or for voters | The checker took a lost key for a live one: [CHECK 6](bugs/check-06-false-alarms-with-disk-faults.md) | mended |
| 291 | `full-disks,hung-disks` | waits for state | It missed the end of a hang on a full disk: CHECK 6 | mended |
| 20000226 | all five | waits for seat | The only live address was tried every 30 s: [LATE 32](bugs/late-32-invitations-address-seldom-tried.md). Then a thin uplink | the first is mended, but the seed already passed by chance |
| 70000302 | none | waits for voters | A swarm waited again after a recovery: [LATE 30](bugs/late-30-minute-begins-anew-after-an-order.md) | mended |
| 70000516 | all five | has not caught up | A first answer waited for the newest update: [LATE 14](bugs/late-14-first-answer-waits-for-a-seat.md) | open |
| 70000619 | all five | waits for newer_state | The checker did not count a hung disk's peer as away: CHECK 6 | mended |

The last three are from new seeds at ace7f90: 1 failed of the 400 plain ones of 70000000..70000400, and 2 of the 400 with all five of 70000400..70000800.

At b22b046, 2 failed of the 2,000 plain seeds of 80000000..80002000, and 3 of the 800 with all five of 80002000..80002800. No rule on lost data or wrong answers failed. Each has an aimed test that failed before its fix.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 80000259 | none | waits for quorum, at 62.5 s | An old anchor was called fresh, and held each voter on its own branch: [LATE 34](bugs/late-34-old-anchor-called-fresh.md) | mended |
| 80000420 | none | waits for votes, at 60.3 s | A pause came between a seat and the first answer: [LATE 33](bugs/late-33-paused-before-its-first-answer.md) | mended |
| 80002190 | all five | stale voters: 5 of 6 are online at the end | Every handover timed out while the update spread: [LATE 35](bugs/late-35-absent-voters-kept-on-slow-links.md) | mended |
| 80002499, 80002543 | all five | waits for quorum, at 60.0 and 136.1 s | The only dialable peer could not read its state: [LATE 11](bugs/late-11-hung-voters-hide-a-lost-quorum.md#when-the-only-dialable-peer-cannot-read-its-state) | they meet and answer, and train once it can |
| 2061, from an earlier batch | `empty-folders,old-disks,full-disks` | waits for voters, at 60.0 s | LATE 30 | mended |

At aa6381d, which has those fixes, none failed of the 1,800 new seeds of 81000000..81001800. They were played in runs of 60, two with all five and then one plain. At the rates above about five would have.

Two later seeds broke promise 4. Both pass at 0c8a5b6, but by chance: a scenario aimed at each cause shows it there too.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 100002400, at 6e6d27b | none | waits for seat, at 63.2 s | A sole server had to catch up first, and then served five peers over one thin uplink: [LATE 47](bugs/late-47-first-answer-after-a-sole-servers-return.md) | open |
| 100003375, at c73ec37 | all five | is at epoch 4 while another is at 20, at 60.0 s | A new host left the round before its members had reached it: [LATE 46](bugs/late-46-members-left-in-a-replaced-round.md) | mended |

One more broke promise 4, and fails in the same way at 0c8a5b6.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 100005630, at 88a4a66 | all five | is at epoch 1 while another is at 10, at 155.7 s | A peer that was behind did not find out that its disk had room again, so no seal waited for it: [LATE 48](bugs/late-48-failed-mark-not-tried-again.md) | narrowed: it is back after 18 s, where 10 are allowed |

Two more broke promise 4, and pass at 0c8a5b6. The first does so by chance, since its bug is older. The second came with the fix for LATE 30, in aa6381d.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 100006016, at 4fb538e | none | is at epoch 4 while another is at 10, at 125.6 s | [LATE 48](bugs/late-48-failed-mark-not-tried-again.md) again | mended |
| 100006359, at 4fb538e | none | has not caught up, and does not say why, at 204.9 s | Three peers that had had seats in an anchored round named no wait while the other seven waited their minute: [LATE 49](bugs/late-49-silent-wait-after-a-seat.md) | mended |

Two more broke promise 4 at 0e61a4b. Both bugs are older than 0c8a5b6, where the first seed passes by chance.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 110000591 | none | waits for quorum, at 68.8 s | An epoch had been begun again so often that a round of 11 went on to its seal with 41 guests: [LATE 50](bugs/late-50-guests-wait-out-the-backoff.md) | mended |
| 110001135 | none | waits for seat, at 60.1 s | [LATE 47](bugs/late-47-first-answer-after-a-sole-servers-return.md) again | open |

Three more stalled for good at 0e61a4b, of one cause. The first passes at 0c8a5b6, by chance.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 120000278 | none | has not caught up, at 60.0 s | Voters who had missed an update needed a witness, and all whom they could reach had been wiped: [HANG 37](bugs/hang-37-wiped-servers-keep-the-guard-up.md) | mended |
| 120000316 | none | waits for votes, at 60.8 s | [HANG 37](bugs/hang-37-wiped-servers-keep-the-guard-up.md) again: its three dialable peers were wiped, and no anchor was made in 41 minutes | mended |
| 120001423 | none | waits for seat, at 60.0 s | [HANG 37](bugs/hang-37-wiped-servers-keep-the-guard-up.md) again, also with three | mended |

One seed was said to break promise 5. It fails in the same way at 0c8a5b6.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 100004321, at cdce093 | none | an anchor's head goes back, though no voter has stopped, at 32.1 s | All four had restarted. The checker dated that from when they were told to quit, and they made two more anchors as they left: [CHECK 7](bugs/check-07-votes-of-a-quitting-peer.md) | mended |

Nothing saved was lost in it. Eight backed updates were, four at each of two blackouts, since the storm took them from every disk. That is what is left of [LOST 19](bugs/lost-19-backed-epochs-given-up.md#what-is-left).

At 0e61a4b the checker again blamed what the rules allow. Nothing saved was lost.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 110000658 | none | called an update backed that was left at 193.0 s, though voter far0-6 ran | A blackout and harmed disks took that one backed update from everybody. The voter had never had it, and only helped to finish an anchor that was locked before: [CHECK 8](bugs/check-08-old-lock-finished-after-a-restart.md) | mended |
| 110001707 | none | an anchor's head goes back, though no voter has stopped, at 18.2 s | The sole voter made one anchor as it quit and locked the next, which it finished after its restart, on an old disk: [CHECK 8](bugs/check-08-old-lock-finished-after-a-restart.md). It fails in the same way at 0c8a5b6 | mended |

These broke promise 4 at 3841ce3, and fail in the same way at 0e61a4b. They are all that failed of the 2,000 plain seeds of 140000000..140002000.

| seed | added | the checker said | cause | now |
| --- | --- | --- | --- | --- |
| 140000006 | none | waits for seat, at 66.2 s | A round's only owner had told no epoch, and refused every part: [LATE 52](bugs/late-52-round-with-an-owner-that-refuses.md). Traced in part | open |
| 140001062 | none | waits for state, at 307.0 s | The lab's organiser rolled back to a checkpoint that was being deleted, and then named the first state, which nobody had: [LATE 53](bugs/late-53-labs-rollback-to-a-deleted-checkpoint.md) | open |
| 140001355 | none | has not caught up, at 60.3 s | Three wiped peers shared a sole server's thin uplink, and a seal came just before the anchor: [LATE 47](bugs/late-47-first-answer-after-a-sole-servers-return.md) again | open |

## With warrants and the steward

| commit | seeds | failed | needed `recover` | needed a forced order |
| --- | --- | --- | --- | --- |
| ef37372, and a guest's reason for waiting | 180000000..180001500 | none | 11.3% | 8.8% |
| 9029fd9 | 190000000..190012500 | 9 | 11.1% | 8.8% |

The aim was to halve the tenth that needed `recover`, and it is missed. Most of those storms kill voters for good in swarms of over seven, where the steward does nothing.

- **190000121, 190000912 and 190007276 end at the limit `Forked`,** and so does 1204 with all five kinds of disk fault. The third is not traced. In the others a voter is back on a snapshot, and becomes the only signer of a warrant. It
  then makes an anchor whose number it had already used. That is beyond what a warrant bears. Nothing had been saved, and no peer had the other log. The lab's organiser acts only once, so it gives no order.
- **190009736 broke promise 1.** A peer whose disk was replaced told epoch 23 after 24, though a peer at 24 had been in reach for 9 s. Mended: [marks in the roster](#marks-in-the-roster).
- **190011860 failed the check on anchors' heads.** After a rollback a mustered round sealed a skip. A late member then offered that same round as lively. A fresh order vouches for
  any lively round on its head, and not for a mustered round's seal, so the voters went back and anchored the floor. No user got a wrong answer: nothing beyond the floor had been called backed,
  and the marks kept every epoch from falling. Mended all the same: a mustered round whose seal a peer has is not lively, unless the newest anchor names it.
- **190007585 broke promise 4 by five minutes,** and did not say why. The steward had signed a warrant, and restarted with the other signer behind a cut. It rightly does not vote under its warrant
  until it has had a quorum, but both counted that warrant when they worked out what they lacked. They now say that they wait for a quorum. The wait is as long as before.
- **190004305, 190008931 and 190011855** are late by 1 to 10 s. None is traced.
- **10000136** said that it waited for a seat, while the voters waited their minute for a newer state. A guest now gives the voters' reason.
- **1276, with all five kinds of disk fault,** waits 100 s for a seat after a hung disk. Not traced.

### Marks in the roster

A mark went from a check-in to a tally, a brief and a notice, and the last two wait for a heartbeat. The anchor that clears a first answer takes another path, and could overtake it.
In seed 190009736 the mark was on the other peer's card, but a first answer did not go by the roster's cards. And a card hid a mark that was from a branch that had lost, so that nobody would wait for those epochs.

Now a card always has the mark, with a flag for a branch that has lost, and a peer hears every card as it enters a round. An anchor names a round, and its id fixes the roster, so no timing is left in that.
The flag is the mark's top bit, so stored cards keep their bytes, and an older build ignores such a mark as too high.

| the wiped peer starts together with the one that has its mark | seeds with a lower epoch, before | after |
| --- | --- | --- |
| beside a running swarm | 1 of 150 (seed 22) | 0 of 60 |
| the same, and neither can be dialled | 1 of 150 (seed 59) | 0 of 60 |
| after a blackout, and neither can be dialled | 149 of 150 | 0 of 60 |

The checker excused the last kind, since the answer comes within 5 s of the start. With these three fixes none of 200000000..200000500 failed.

Considered and not built: sending a higher mark on at once only narrows the race, and a wait before each first answer costs every start some seconds.

What is left: the mark of a guest, or of a running peer whose cut has only just healed, is on no card. It still takes a few heartbeats, as [WRONG 6](bugs/wrong-06-answers-before-catching-up.md#what-is-left) says.

## Three seeds that amendments left untraced

This section and the next are of [the unreleased work](unreleased-work.md). Its fixes to the peers were taken, and its changes to the checker were not.

They failed at 1f264f75, and pass on later code by chance. So we built that commit again, traced them there, and applied each fix there. All three then passed.

### A lower epoch: seed 1000000000568

A peer closed epoch 7 by itself behind a cut, and was wiped, as was the only other peer that had got beyond 6. The swarm came together at 6. An overdue amendment made it skip to 7, and
the wiped peer told 6 some 50 ms after that seal, and 7 just after. Another peer had taken the skip a few milliseconds sooner. The checker took that one for a peer that had known of epoch 7 for 62 s.

So the peer did tell 6 after 7, but that is [WRONG 6's limit](bugs/wrong-06-answers-before-catching-up.md#what-is-left): nobody knew of the old 7. The checker was wrong, and now asks since when the other has had the number.
Seeds 1000000100082, 20000000100064 and 20000000100164 failed with the same words at 31daad28, and pass with that change. We read the records of the first two, and the cause is the same.

We had guessed at a race like that of the marks in the roster. Holding a first answer until a due skip is sealed would have passed these seeds, and removed nothing: any seal can come in that instant.

### A wait for a newer state: seeds 1000000000352 and 1000000000313

We had guessed that the checker was some milliseconds early. It was right. It only seemed early since it compares at lines, and the record had none during the wait.

| seed | cause | fix | gain on that seed |
| --- | --- | --- | --- |
| 352 | A disk had been full, and stayed in doubt for a minute after it had room. A swarm that lacks the head waits for such a disk, as it may have more | Before a peer's first answer, a state that is written ends the doubt, and a round at rest is begun again for that | First answers at 63.9 s, for 120.9 |
| 313 | One side of a cut had skipped to epoch 7, and lost to a branch at epoch 3 with one more update. The swarm waited for a state of epoch 7, which it had | A mark is flagged too if its peer has had that state, and has left it for a better branch | None in time, as voters were away too. The peers now say that |

Each has a unit test in `storage/tests.rs`. Only seed 352 has tried the new round. For 352 we did not drop the doubt of every peer that has just started: a full disk would then stay a holder while the swarm waits.

## Every family, with the excuses counted

We aimed at 50,000 new seeds on the final protocol, and **played 525** there. A seed costs 2.9 CPU seconds, and the machine was overloaded. The simulator's costs were changed after e41b91c9.

Batches of 25 came in turn from 200,000, 2e6, 3e8, 1e9, 7e9, 7.5e9, 1e12, 1.5e12 and 2e13, plus 100,000, 200,000 and 300,000 for the three columns. Half were plain, a quarter had `--one-state`,
an eighth `--wrong-steps`, and an eighth all five kinds of disk fault. Only whole batches are counted, which favours small swarms.

| | 31daad28 | f3e34c2a with the fixes above | e41b91c9 |
| --- | --- | --- | --- |
| seeds | 2,225 | 925 | 525 |
| failed | 6 | 1 | 0 |
| needed `recover` | 301 (13.5%) | 121 (13.1%) | 70 (13.3%) |
| needed a forced order | 217 (9.8%) | 94 (10.2%) | 53 (10.1%) |
| needed an excuse | not counted | 335 (36.2%) | 186 (35.4%) |
| `no_quorum` | 509 (22.9%) | 221 (23.9%) | 120 (22.9%) |
| `blackouts_minute` | 206 (9.3%) | 80 (8.6%) | 48 (9.1%) |
| `no_state` | 82 (3.7%) | 26 (2.8%) | 23 (4.4%) |
| `given_up_by_order` | 74 (3.3%) | 25 (2.7%) | 22 (4.2%) |
| `no_address` | 64 (2.9%) | 40 (4.3%) | 16 (3.0%) |
| `epoch_forgotten` | 40 (1.8%) | 25 (2.7%) | 18 (3.4%) |
| `cannot_mark` | 38 (1.7%) | 15 (1.6%) | 7 (1.3%) |
| `voters_away` | 31 (1.4%) | 17 (1.8%) | 7 (1.3%) |
| `blackout_loss` | 25 (1.1%) | 2 (0.2%) | 3 (0.6%) |
| `voters_not_replaced` | 12 (0.5%) | 3 (0.3%) | 1 (0.2%) |
| `newcomer_shut_out` | 6 (0.3%) | 5 (0.5%) | 0 |
| `forked` | 4 (0.2%) | 2 (0.2%) | 0 |
| `confirmed_unaware` | 1 (0.0%) | 0 | 0 |
| `voters_restarted` | 1 (0.0%) | 0 | 0 |

**Neither the excuses nor the recoveries have become fewer.** We made no change that aimed at them. The two largest excuses are waits that the design orders: for a quorum that the storm has taken, and the minute after a blackout.

| seeds that failed | cause | now |
| --- | --- | --- |
| 1000000100082, 20000000100064, 20000000100164 | [The checker](#a-lower-epoch-seed-1000000000568) | mended |
| 1000000100022 | The checker blamed a peer that took a skip from 4 to 7 some 20 ms after another | The rule is changed, and has a test. The seed was not played again |
| 7000100049, 1500000100080 | [LATE 54](bugs/late-54-three-untraced-waits.md) | open |
| 1000200078 | Three peers were on snapshots, in a run of four voters, and the log forked. That is beyond what four bear. The run ended with no order from the lab's organiser | a limit |

## Fuzzing what ships

Until c82c81d5 each new feature got a range of seeds, so that the old seeds kept their storms. So the storms mostly played an earlier product. Of CI's 660, about 35 let messages overtake
chunks, none punched holes, and none had overtaking with one state, as a large model has on real links.

| way | |
| --- | --- |
| One more range, with everything on | Rejected. It lasts until the next feature, and tries no combination but its own |
| One stream, with new draws last | That was the rule already. It fails for whatever shapes the swarm, such as a codec |
| **A stream for each feature, and files for the pinned seeds** | Chosen. A new feature changes only the seeds that draw it. Each of 36 files gave the record of its seed at c82c81d5, byte for byte |

A pinned case is played in its own version of the protocol and in the newest. Roles follow from the charter's hash, so only the first is likely to meet the old situation.

### The counts

We aimed at 100,000 seeds, and **played far fewer**. A storm cost 4 to 5 CPU seconds on a machine that was loaded two to three times over, so the aim was about 120 core-hours. We had about four.

| commit | seeds | played | failed |
| --- | --- | --- | --- |
| The first draft, with the fixes for WRONG 1140 and LATE 1141 | 0..800 | 800 | 1: [HANG 1142](bugs/hang-1142-voters-split-between-hidden-leaders.md) |
| the same | from 10000, without `several-groups` | over 449, and then stopped | 1: [CHECK 1143](bugs/check-1143-first-answer-crosses-a-forgotten-epoch.md), a false alarm |
| fe10cee7 | 0..800, which CI plays | 800 | none |
| fe10cee7 | 3000000..3000200 | 200 | none |
| fe10cee7 | 1000000..1000900 and 2000000..2000900, without `several-groups` | 1,800 | none |
| A draft of the pinned steward | 300..600, and 5000000..5000100 without `several-groups` | 400 | 21, all "stuck at `NoQuorum`". In the twelve of that kind that we read, the swarm went on, and the checker missed that a warrant vouches for a sole voter |
| the same | parts of three more batches | not counted | Seven more of that kind, and seed 634: an order names a sole voter that cannot be dialled, which then hears of it only from others, and never votes |

No failure among 2,000 new seeds shows only that the rate is probably under 1.5 in 1,000. At c82c81d5 it was 2 in 5,000: [WRONG 1140](bugs/wrong-1140-quorum-goes-back-for-one-peer.md) and
[LATE 1141](bugs/late-1141-first-answer-waits-its-turn.md). The two changes for the first were tried only together. A seed that passes may still have used an excuse: in the first row, 104 needed one that names an open bug, and 160 needed `recover`.

We looked for a cheaper storm, and found none. The profile is flat: the allocator takes a tenth, and no function of ours over 2.4%. Most of the time is the protocol's own code.

Not played: `hung-disks` and `broken-pairs`, whose rates of failure are from the old generator. No storm has a table of rows, shared invitations, packet loss, the public DHT or `go_on_alone`.

### Overtaking in scenario files

It is now the default, since QUIC does that. Of 667 simulated tests, four then went otherwise:

| test | with overtaking |
| --- | --- |
| A crowd on one thread and on three | The report overflowed: chunks count when they are queued, and bytes when they are sent. Mended |
| No seal waits for a full disk | 16 epochs on three of eight seeds, for 17 on all. The test demands 17: [LATE 1144](bugs/late-1144-full-disk-costs-a-busy-server.md) |
| The expected failures of LATE 48 and LATE 13 | The first did not show, and the second had not after six CPU minutes. Both still show in the order of TCP |

Those last three keep the order of TCP, and so do the tests whose subject is a message that waits behind chunks. With overtaking those pass without meeting their situation.

## What a storm costs

100,000 storms take some 90 hours of one core, so we profiled them at 6e012453. The profile is flat. No function has over 3.4%, the allocator has about 8% in all, and hashing under 2%. Most is the protocol's ticks, spread over all its state machines.
So we changed no code, and built the same program in another way. These are one run each of seeds 103000100 to 103000113, side by side on a busy machine. All four printed the same.

| build | seconds of one core, a storm |
| --- | --- |
| `--release` | 3.2 |
| with mimalloc, by `LD_PRELOAD` | 2.8 |
| with `-Cprofile-use` from 30 other storms, thin LTO and `-Ctarget-cpu=native` | 2.2 |
| both | 1.8 |

Large pages gained nothing. Over thousands of seeds the last build takes 2.2 to 2.5 s a storm. It needs `llvm-profdata` of the compiler's own LLVM, and two more builds, so it pays only for long hunts.

The aim of 100,000 new seeds was missed by far, since the machine was shared. The first 6,000 had three failures: [LOST 1861](bugs/lost-1861-copy-from-a-forked-log.md), [HANG 1862](bugs/hang-1862-halt-taken-back-hides-a-resume.md) and [LATE 1860](bugs/late-1860-holder-returns-as-the-voters-give-up.md).
One in thirty more failed as expected, by a known issue.

## Wrong guesses

- That the danger lay in the sums, the votes and the seal. The rules there were written first, are checked twice, and
  have not failed. The bugs were in what seemed mere policy: whom to wait for, and whom to believe.
- That 10,000 seeds were plenty. The stall for good in seed 19808 needs only four particular deaths.
- That the checker was right. It twice demanded that peers find an address that nobody could have told them
  ([changed-tests.md](changed-tests.md)).
