# Slow links and caps

**Where a cap goes.** The protocol already paces its chunks, but a cap there would miss seals, Kademlia and encryption,
and would need a second notion of speed. So both caps sit on the sockets (`crates/node/src/caps`), and the protocol
measures a capped link from its acknowledgements as it does any other. A connection pays for a write afterwards, so a
quiet connection's heartbeat does not queue behind the others' chunks.

**When a link is too slow.** "Behind for a long time" is also true of a first download, and "few bytes in a window" of a
partition. The rule that tells them apart (`crates/node/src/status/slow_link.rs`) asks for six stretches, each
from one seal to another, in which even the link's best moment was below an update an epoch.

Two guesses were wrong, and the first run on real peers showed both: a 40 kB/s downlink, and updates of 200 kB.

- *That a donor's refusal clears the link.* A donor also declines when its chunks to a slow receiver back up. Declines
  were there for most of the first 10 s, which would have excused the link. Now they count only while nothing is on order.
- *That any slow peer falls behind.* Beside a single other peer it did not. Epochs took up to 11 s while it caught up, and
  after that it stayed within one epoch on about 25 kB each, presumably as the owner of most chunks. No verdict was the
  right answer, so that test was wrong. Beside three others the peer stayed at epoch 1 while they went on to 28, and it
  left with the error (at a patience of 18 s, the test took 28 s).

That the rule stays quiet through hiccups, partitions, gaining downloads and busy donors is tested on made-up traces only.

The six stretches at first had to come in a row. In an independent check a peer with a sixth of the speed that it needed then
went 196 s without being told, at a patience of 30 s. Seals reached it in lumps, so we infer that an easy stretch kept starting
the count again. Lost stretches are now forgiven only once the link could have made up their bytes.
