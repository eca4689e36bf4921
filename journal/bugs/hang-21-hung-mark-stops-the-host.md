# HANG 21: one hung disk stopped a swarm with few dialable peers

**Fixed.** Such a swarm stops only until the disk counts as hung.

## How it showed

The fuzzer found it.
`lab fuzz --seeds 30000218 --add empty-folders,old-disks,full-disks,hung-disks,failed-reads`. In an aimed swarm of ten with two dialable
peers, no epoch closed for 148 s while the disk of one of those two hung.

## Cause

A peer took no further step while its mark was being written, however long that took. If it was the host, it never got to
trying its proposal. The round was given up after 100 s, and where few can be dialled the next could have the same host.

A peer that waited for its disk also said that it was behind, and was on no roll. Where few can be dialled, either got it 45 s of doubt, which is meant for slow links.

## Fix

`Replica::advance` waits for the mark only until it counts as failing ([HANG 3](hang-03-hung-mark.md)). The peer then follows in private, as on a full disk. It still tells no
epoch, and offers nothing, until its mark is synced.

From then on it does not say that it is behind, and nor does a holder whose update has waited for the disk for 10 s and a second for each 25 MB, and for twice as long as its last. Its group's host lists it as checked in (`Counts::unfit`), so it is not taken for unheard.

## Tests

`a_host_whose_disk_hangs_stops_a_swarm_for_less_than_a_minute`, in `crates/lab/tests/harsh_faults.rs`. Its three swarms stopped for 148, 148 and 124 s. `one_hung_disk_stops_a_swarm_with_two_dialable_peers_for_less_than_half_a_minute` saw 51 s with only the first half of the fix, and now 10. A full disk in that swarm stopped it for 50 s, and now not at all.

## Cost

A peer whose sync suddenly takes over 10 s may skip the epochs that closed meanwhile, and tells the newest. A holder whose disk suddenly slows holds no seal back until that first slow sync has ended. Tallies have a new field.

## Attacks

The replica's model never let a mark hang. Its two peers that fork, restart and yield now do, and promise 1 holds. Marks that fail or hang for up to 70 s at random,
with restarts, and marks of 300 s at any number of four peers, made no epoch fall.

At first a holder stopped holding seals back once its sync had taken 10 s, whatever its disk. On disks that were only slow, that left up to four times as many backed epochs on no disk, and made a third as many saves.
Now the limit follows the disk (`holders_whose_syncs_are_slow_hold_every_seal_back`). The rest was [LOST 15](lost-15-backed-epochs-on-slow-disks.md).
