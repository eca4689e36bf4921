# LATE 11: a swarm that lacks a quorum because disks hang names the wrong wait

**Narrowed.** Such a swarm now says that it waits for a quorum. It still cannot meet while the disks of all its dialable peers hang.

## How it showed

The fuzzer found it.
`lab fuzz --seeds 30000282 --add empty-folders,old-disks,full-disks,hung-disks,failed-reads`. After a blackout one voter of sixteen was gone, and the
disks of six hung. For 146 s the others said that they waited for the voter that was away. They went on as soon as the disks worked.
Seed 2041 with `--add hung-disks`, in which ten of fourteen disks hang, ends the same way.

## Cause

A vote file counted as failing only once a write had failed, and not while one hung. So such a voter's card said that it could vote,
and `lack` in `peer/waiting.rs` counted it towards the quorum.

## Fix

`FileWriter::hangs`: a write of the vote file that is overdue, by the rule for the mark, takes the file off the peer's card. That changes only what a swarm at rest says and waits for.
Who may vote, and who is seated, is as it was.

## Tests

`a_swarm_that_lacks_a_quorum_because_disks_hang_does_not_say_that_it_waits_a_minute`, in `crates/lab/tests/first_answers.rs`, was the expected failure. Seeds 30000282, 2041 and 31000005 failed before, and pass.

## Cost

A new roster when such a write becomes overdue in a swarm at rest, and another when it ends.

## Attacks

The change was only read, and its test run. Nothing was found.

## What is left

A voter's disk is seen to hang only once it has something to write, which may be after the minute for absent voters.

A peer musters nobody until it has read its own state. If the disks of all who can be dialled hang as they start, the others cannot meet, and say that they wait for a quorum although
they are one. They go on once one of those disks works. That is seed 31000054 with `--add full-disks,failed-reads,hung-disks`, and the expected failure
`a_quorum_meets_though_the_disk_of_the_only_dialable_peer_hangs_as_it_starts`. No fix was tried: such a peer would have to give its read up, and fetch the state.
