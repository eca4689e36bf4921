# CHECK 6: three false alarms in storms with disk faults

**Fixed.** The checker blamed peers for waits that had a cause. The swarms did nothing wrong.

## How it showed

The fuzzer found all three.

- `lab fuzz --seeds 440 --add empty-folders,old-disks`: "waits for votes without cause". Three of ten voters had new keys and a fourth had lost its votes, so there was no quorum, and the fuzzer
  should have ordered a recovery. With `--add empty-folders,full-disks,hung-disks` the same seed said "waits for voters without cause".
- `lab fuzz --seeds 291 --add full-disks,hung-disks`: "waits for state without cause", one second after the only disk with a state had stopped hanging.
- Seed 70000619 with all five kinds of disk fault: "waits for newer_state without cause", during a blackout's minute for a peer whose disk hung as it started.

## Cause

- A peer was told to start while its last process was still leaving, and then had its folder emptied. The simulator starts such a process and kills it in one instant, so the old folder's
  `vote_file` line came after the `offline` line. `crates/lab/src/record/keys.rs` took that file for the new key's, and so held that the listed voter still existed.
- A swarm at rest has a minute from when a hung disk that it was waiting for works again. `crates/lab/src/check/convergence.rs` looked for that only when a disk began to take writes. This one was still full, though it could be read.
- A peer whose disk hangs counted as away in a wait for the `voters`, but not in one for a `newer_state` (`crates/lab/src/check/holdings.rs`).

## Fix

A vote file is a new key's only if it is named after that peer is back. The end of a hang is noted whether or not the disk has room. A peer whose disk hangs is away in both waits.

## Tests

In `crates/lab/src/check/tests/history.rs`, `a_vote_file_that_is_reported_before_an_emptied_peer_is_back_…` and `the_minute_after_a_hang_begins_…` failed before.
`a_newer_state_may_be_waited_for_from_a_peer_whose_disk_hangs_…` was written with its fix, and a reviewer saw it fail without it. Each has a case that is still blamed, or still counted.
The four plays failed at ace7f90, and pass.

## Cost

The checker lets pass these three cases, as it did their like. The simulator is unchanged.
