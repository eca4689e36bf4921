# LATE 11: a swarm that lacks a quorum because disks hang names the wrong wait

**Open.** The wait is right, but its peers blame a voter that is away and promise to go on after a minute.

## How it showed

`lab fuzz --seeds 30000282 --add empty-folders,old-disks,full-disks,hung-disks,failed-reads`. After a blackout one voter of sixteen was gone, and the
disks of six hung. For 146 s the others said that they waited for the voter that was away. They went on as soon as the disks worked.
Seed 2041 with `--add hung-disks`, in which ten of fourteen disks hang, ends the same way.

## Cause

A vote file counts as failing only once a write has failed, and not while one hangs. So such a voter's card and its reports say that it can vote,
and `lack` in `peer/waiting.rs` counts it towards the quorum.

## Fix

None was tried. A write of the vote file that is overdue should count as failing, as one of the mark does. That changes who is seated, so it must go through the models.

## Tests

`a_swarm_that_lacks_a_quorum_because_disks_hang_does_not_say_that_it_waits_a_minute`, in `crates/lab/tests/known_issues.rs`.

## Cost

None, as nothing was changed.

## What is left

If a swarm waits for "the voters who are away" for well over a minute, look for voters whose disks hang. It goes on once enough of them work again.
Nothing is lost, and no epoch is told meanwhile.

Such a swarm may also name no cause, or a missing quorum. With `--add full-disks,failed-reads,hung-disks`, two of the seeds 31000000 to 31000099 fail so: in 31000005 one of
four voters has a hung disk and one a full one, and in 31000054 the three servers' disks hang as they start. Both go on later. Neither was traced further.
