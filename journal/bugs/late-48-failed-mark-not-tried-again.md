# LATE 48: a peer that fell behind on a full disk can stay behind once it has room

**Open.** Where its donors' uplinks are full, it can stay behind until it is restarted. The others go on. Nothing is lost, and no epoch is told wrongly.

## How it showed

The fuzzer found it, with seed 100005630 and all five kinds of disk fault at 88a4a66: "is at epoch 1 while server-0 is at epoch 10". The only dialable peer of five had 8 Mbit/s, and an update took 4 s of that.
Another peer's disk was full for 172 s. It told its next epoch 52 s after it had room, where the checker allows 10.

The seed was lucky, since its state is about as large as an update. In the test's scenario the state is three times as large, and the disk is full for 80 s:

| | plays | seconds from the fault's end to the next epoch told |
| --- | --- | --- |
| a full disk, at 88a4a66 and at 0c8a5b6 | 8 each | none by the end, over 6 minutes later. One longer play told none in 28 minutes |
| a hung disk instead | 8 | 0 to 7 |
| a sleep instead | 8 | 26 to 28 |
| a full disk, and a server on 50 Mbit/s | 8 | 0 to 1 |
| a full disk, and later a restart | 8 | 19 to 38, from the restart |

So the bug is older than 0c8a5b6, where the seed fails in the same way.

Seed 100006016 at 4fb538e, with no faults added, is the same bug. The only dialable peer of five had 13 Mbit/s, and another's disk was full for 41 s. That peer tried no mark from 4 s before it had room until 70 s after, and named no lag.
At 0c8a5b6 the seed passes, since its seals fall otherwise and the peer is still near enough when it has room.

## Cause

Two rules wait for each other.

- A peer whose last write of its mark has failed does not say that it is behind (`Peer::advance_round`), so that a broken disk holds no seal back. That came with bff01b1.
- Only a write that succeeds ends that. But the mark is written only in `Replica::announce`, which returns at once if the state is more than one seal behind.

Once such a peer is two seals behind, it stops trying its disk, and so goes on taking it for full. In the seed it tried no mark from 16 s before it had room until 52 s after, and none of its check-ins in that time named a lag.

With spare uplink it keeps up in private, and none of this shows. Here the seals come as fast as the server can serve the other three, and this peer gets a fifth of the uplink or less.
In the test's scenario a state then takes it about 65 s, in which four more epochs close. That is too many to replay, so it downloads the newest state, again and again.

By the code, its status also goes on telling its user to free some space.

## Fix

None was tried. `Replica::advance` could write a failed mark again each second however far behind the state is, as `announce` does for a peer that is held back after a start.
It would write the epoch that the mark already claims, so promise 1 is not touched. The peer would then name its lag, and seals would wait for it as for one that has slept.

That should bring it back in about half a minute, which is still more than the checker's 10 s. So the seed may go on failing: a peer whose state is far behind needs the time for a download, as in [LATE 14](late-14-first-answer-waits-for-a-seat.md#what-is-left).
A disk that fills again and again could then hold seals back each time.

## Tests

`a_peer_that_fell_behind_on_a_full_disk_catches_up_from_a_busy_server_once_it_has_room`, in `crates/lab/tests/known_issues.rs`, is expected to fail. It allows the peer a minute.

## What is left

All of it. Restart the peer once its disk has room.
