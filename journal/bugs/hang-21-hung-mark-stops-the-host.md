# HANG 21: one hung disk stopped a swarm with few dialable peers

**Narrowed.** Such a swarm now goes on while the disk hangs, but first stops for about 50 s.

## How it showed

`lab fuzz --seeds 30000218 --add empty-folders,old-disks,full-disks,hung-disks,failed-reads`. In an aimed swarm of ten with two dialable
peers, no epoch closed for 148 s while the disk of one of those two hung.

## Cause

A peer took no further step while its mark was being written, however long that took. If it was the host, it never got to
trying its proposal. The round was given up after 100 s, and where few can be dialled the next could have the same host.

## Fix

`Replica::advance` waits for the mark only until it counts as failing ([HANG 3](hang-03-hung-mark.md)). The peer then follows in private, as on a full disk. It still tells no
epoch, and offers nothing, until its mark is synced.

## Tests

`a_host_whose_disk_hangs_stops_a_swarm_for_less_than_a_minute`, in `crates/lab/tests/harsh_faults.rs`. Its three swarms stopped for 148, 148 and 124 s, and now for 51.

## Cost

A peer whose sync suddenly takes over 10 s may skip the epochs that closed meanwhile, and tells the newest.

## Attacks

The replica's model never let a mark hang. Its two peers that fork, restart and yield now do, and promise 1 holds. Marks that fail or hang for up to 70 s at random,
with restarts, and marks of 300 s at any number of four peers, made no epoch fall.

## What is left

A peer that waits for its disk says that it is behind, and where few can be dialled a straggler gets 45 s of doubt. So one hung disk, on any peer,
stops such a swarm once for about 50 s. Nothing is lost, and more dialable peers avoid it. The expected failure is
`one_hung_disk_stops_a_swarm_with_two_dialable_peers_for_less_than_half_a_minute`.
