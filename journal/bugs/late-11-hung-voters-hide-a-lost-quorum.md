# LATE 11: a swarm that lacks a quorum because disks hang names the wrong wait

**Fixed.** Such a swarm says that it waits for a quorum. It meets, answers and trains while the disks of all its dialable peers hang from their start.

## How it showed

The fuzzer found it.
`lab fuzz --seeds 30000282 --add empty-folders,old-disks,full-disks,hung-disks,failed-reads`. After a blackout one voter of sixteen was gone, and the
disks of six hung. For 146 s the others said that they waited for the voter that was away. They went on as soon as the disks worked.
Seed 2041 with `--add hung-disks`, in which ten of fourteen disks hang, ends the same way.

## Cause

A vote file counted as failing only once a write had failed, and not while one hung. So such a voter's card said that it could vote,
and `lack` in `peer/startup.rs` counted it towards the quorum.

## Fix

`FileWriter::hangs`: a write of the vote file that is overdue, by the rule for the mark, takes the file off the peer's card. That changes only what a swarm at rest says and waits for.
Who may vote, and who is seated, is as it was.

## Tests

`a_swarm_that_lacks_a_quorum_because_disks_hang_does_not_say_that_it_waits_a_minute`, in `crates/lab/tests/first_answers.rs`, was the expected failure. Seeds 30000282, 2041 and 31000005 failed before, and pass.

## Cost

A new roster when such a write becomes overdue in a swarm at rest, and another when it ends.

## When the only dialable peer cannot read its state

A peer mustered nobody until it had read its own state. If the disks of all who can be dialled hung as they started, the others could not meet, and said that they waited for a quorum although they were one.
The fuzzer found that with seed 31000054 and `--add full-disks,failed-reads,hung-disks`, and again at b22b046 with 80002499 and 80002543 and all five disk faults.

Now a dialable peer whose read has taken 10 s, and a second for each 25 MB, fetches a state and takes a seat if no other member can be dialled (`Peer::hosts_unread`). It neither votes nor answers until the read has ended. Its card says so
(`FileId::UNREAD`), and the others count it as away. So they give it their minute, as they would an absent holder. If their state lacks any backed epoch, even the last, they wait for it without limit and say so. Once a sound dialable peer has come, they do so only if they lack more than the last.

`a_quorum_meets_though_the_disk_of_the_only_dialable_peer_hangs_as_it_starts`, in `crates/lab/tests/meeting_again.rs`, was the expected failure, and the three seeds pass.
`no_backed_epoch_is_given_up_while_the_only_dialable_peer_has_it_on_a_disk_that_hangs`, in `crates/protocol/tests/hostile/blackouts.rs`, guards the wait.

The cost: a card has a new meaning, in version 18 of the wire. Unbacked epochs that only the hung disk has are given up after the minute, where nobody could go on before. Real processes do not get as far as
the network if the disk hangs from the very first read.

## Attacks

The first change was only read, and its test run. Nothing was found.

A tester who had not written the second tried it on real processes at e48ece8. Hangs of up to 100 s with lagging disks, sleepers, two hung hosts and four storms lost no backed epoch. But that change had caused a hang.
Of six voters two can be dialled, and only the first of those has the last backed update. After a blackout its read hangs, and it hosts the four hidden ones. The second starts 27 s later. Nobody answered in the next 100 s,
in 6 runs of 6. Had the hung peer not started at all, they would have gone on after a minute. `recover --force` then named the hung peer as one of two voters, so no anchor followed. A `rollback` made it the only voter.

The hung peer keeps its seat if it is the swarm's host, and the others waited for the last update while any unread disk had a seat. Now they do so only while all dialable members' disks are unread (`AnchorLog::lacks_backed`).
Otherwise it is like any absent holder: it has its minute, and is awaited without limit if more than one backed update is lacking. Also, a peer whose read has hung no longer offers itself as a voter of an order (`Host::holdings`).

The tests are in `crates/protocol/tests/hostile/blackouts.rs`. `a_host_whose_disk_hangs_holds_nobody_up_for_the_last_update_once_a_sound_dialable_peer_has_come` and
`a_peer_whose_disk_hangs_as_it_starts_does_not_offer_to_be_an_orders_voter` failed before. `two_backed_updates_on_a_disk_that_hangs_are_awaited_though_a_sound_dialable_peer_has_come` guards the limit of one update.
In the tester's case the first answer now came 47 to 50 s after the second peer's start, in 3 runs of 3. `recover --force` named only the sound peer and took effect, also in 3 of 3, and the rollback was refused.

The cost: that one update is given up, as it is for a peer that is switched off. An order counts the hung peer among the voters who did not answer, and is refused if no other can be dialled. Nobody has attacked this third change.

At 69f08a4 a tester hung the sole host's read, with the last backed update only on its disk. In seven runs the others went on 50 to 57 s after a sound dialable peer had started, and lost only that update.
They waited again when that peer left, lost nothing when the disk recovered in time, and kept waiting when two updates were lacking.

## A leader that has yet to answer

A peer sums nothing until it has answered, so no epoch closed until the disk of a dialable peer worked. After 10 s such a leader now deals every chunk to a member that cannot be dialled, as it does [when its sums hang](hang-02-owner-never-sums.md#fix).
Only those who reach that member count meanwhile. `a_swarm_trains_though_the_disk_of_the_only_dialable_peer_hangs_as_it_starts` was the expected failure, and passes on its twenty seeds.

## What it does not do

A voter's disk is seen to hang only once it has something to write, which may be after the minute for absent voters.
The checker allows a wait for backed epochs only if more than the last is lacking, so it will blame the wait above if just that one is on the hung disk.

A peer whose read hangs says so in its own status (`a_peer_whose_disk_hangs_as_it_starts_says_so`), but the others do not say whose disk they wait for.
