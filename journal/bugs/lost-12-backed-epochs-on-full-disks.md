# LOST 12: on full disks peers tell backed epochs that are on no disk

**Fixed.** A peer marks, and so tells, an epoch only while its disk has room for a state and takes writes.

## How it showed

The review of b89677d found it.
Three peers shared a disk, which filled. They told twenty more epochs as backed, with no warning, and lost them all at the next start.

## Cause

The mark is overwritten in place, which a full disk allows. Promise 1b, "with a full disk a peer announces nothing", rested on that
write failing. The lab's full disk failed every write, so its test passed.

## Fix

`Room::check` (`crates/node/src/disk/room.rs`) comes before each mark. Room for an update would not be enough: a holder whose state
does not fit has nothing to put updates on. A quota does not show in a file system's free space, so after any failed write of a
state or an update the room is claimed for a moment and a byte is synced, in the folders of both, until that succeeds. The peer then does as 1b says, and warns.

## Tests

`a_peer_tells_no_epoch_that_its_disk_has_no_room_for` (`crates/cli/tests/volunteer/disks.rs`), on a file system that is really full, and on one with room
for half a state. The branch for quotas has no test, since the tests' file system has none.

## Cost

A volunteer with less free space than one state (4.8 GB at 400M with AdamW) stops training until it has room, whether or not it is a
holder. A holder pauses while it writes a state, unless it has room for two. One more dependency, `fs4`.

In a swarm of two, the other peer waited some 50 s for one that could not mark, as for a straggler, before it went on alone. The old code did
the same once a mark failed, but a full disk now makes it fail.

## Attacks

The same loss came by another path. With every write of a state or an update failing with EIO, and the mark still working, three real peers told 25 backed
epochs, with no warning, and lost them. The trial write after a failure was made in the peer's own folder, and only a lack of room failed it. Now any error does, where
the states and updates lie: `a_peer_tells_no_epochs_while_its_states_and_updates_cannot_be_written` (`crates/node/tests/node/reads.rs`), which failed before.
The three real peers now warn and lose one epoch at most. With those writes hung instead, three real peers lost no more than the one epoch of a blackout.
