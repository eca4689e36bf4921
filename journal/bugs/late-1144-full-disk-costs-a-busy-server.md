# LATE 1144: a peer with a full disk costs a busy server more where messages overtake chunks

**Open.** It costs about one epoch in twenty, and no promise.

**What a user can do.** Make room.

## How it showed

One server on 8 Mbit/s feeds four peers, of which one has a full disk. A test demands 17 seals, and gets them in the order of TCP, on eight seeds of eight. When overtaking became the
simulator's default, three of those eight had 16.

## Cause

It is traced only in part. The peer with the full disk tells no epoch, but goes on downloading states, which takes the server's uplink from the others' updates. On seed 1 the server sent
43 MB of states with overtaking, and 35 MB without. We have not shown that this is the whole difference, nor why it is more.

That trace was misread. What it counted as states were updates, which a guest fetches in the same way: in seed 1 the peer got fourteen whole updates and no state. So it simply keeps up.
With its disk sound, six plays close 16, 16, 16, 16, 16 and 15 epochs, and with it full, 16 each. The seventeenth comes only by starving that peer, which is [LATE 48](late-48-failed-mark-not-tried-again.md). The two tests ask for opposite things.

## Test

`as_many_epochs_close_where_messages_overtake_chunks`, in `crates/lab/tests/full_disks.rs`, is expected to fail.
