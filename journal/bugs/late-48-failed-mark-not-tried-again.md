# LATE 48: a peer that fell behind on a full disk could stay behind once it had room

**Narrowed.** It now catches up by itself. Where its donors' uplinks are full, its download can take longer than the 10 s that the checker allows. Nothing is lost, and no epoch is told wrongly.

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

Two rules waited for each other.

- A peer whose last write of its mark has failed does not say that it is behind (`Peer::advance_round`), so that a broken disk holds no seal back. That came with bff01b1.
- Only a write that succeeds ends that. But the mark is written only in `Replica::announce`, which returned at once if the state was more than one seal behind.

Once such a peer was two seals behind, it stopped trying its disk, and so went on taking it for full. In the seed it tried no mark from 16 s before it had room until 52 s after, and none of its check-ins in that time named a lag.

With spare uplink it keeps up in private, and none of this shows. Here the seals come as fast as the server can serve the other three, and this peer gets a fifth of the uplink or less.
In the test's scenario a state then takes it about 65 s, in which four more epochs close. That is too many to replay, so it downloads the newest state, again and again.

By the code, its status also went on telling its user to free some space.

## Fix

`Replica::announce` writes a failed mark again each second, however far behind the state is. It writes the epoch that the mark already claims, so promise 1 is not touched.
Once that succeeds the peer names its lag, and seals wait for it as for one that has slept. Until then the mark counts as failing, also while a write is under way, so a disk that stays broken holds no seal back.

| seconds from having room to the next epoch told | at 0e61a4b | now |
| --- | --- | --- |
| the test's scenario, 8 plays | none by the end | 5 to 7 |
| seed 100005630 | 52 | 18, so it still fails |

Seed 100006016 passes.

## Tests

In `crates/lab/tests/full_disks.rs`:

- `a_peer_that_fell_behind_on_a_full_disk_catches_up_from_a_busy_server_once_it_has_room` was the expected failure. It allows the peer a minute.
- `but_no_seal_waits_for_it_while_its_disk_stays_full`. Its plays each close 17 epochs, as before. It fails, with 16, if a peer names its lag while its mark fails.

## Attacks

A tester, at c20566d, really filled a disk beside a thin server, for 80 s or three times 25 s. The peer was in step 18 to 25 s later. 0e61a4b was as quick, so the bug itself has not been shown on real processes.

## Cost

Seals wait while the peer catches up: the test's plays close 16 epochs in place of 17. A disk that fills again and again can cost that each time.

## What is left

The checker allows 10 s once a disk has room, since the peer should have followed in private. Beside a full uplink it cannot, and must download a state first. With the disk full for 60 to 110 s, 20 plays took up to 26 s.
To be in time, seals would have to wait for a broken disk. The expected failure is `a_peer_that_fell_far_behind_on_a_full_disk_is_in_step_ten_seconds_after_it_has_room`, in `crates/lab/tests/known_issues.rs`. Whether a play is late depends on when the disk gets room, so it plays three lengths of the fault.
