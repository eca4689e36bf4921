# LOST 25: a file that was not found for a moment during the replay gave up the backed epochs

**Fixed.** The replay looks for such a file again for 15 s or more, and for as long as its disk is unplugged.

## How it showed

A tester of the core suspected it from reading 0c8a5b6, and a test then showed it. After a blackout, each of four voters is told once that an update's file is not there. They went on from the state before it, without the backed epochs.

## Cause

[LOST 6](lost-06-failed-read-taken-for-damage.md) had a file that cannot be read tried again, but one that was not found was taken for gone at once. An update was then forgotten until the next start. A state was looked out for, but the peer did not wait for it.

## Fix

- While a peer reads its disk, a state or an update that is not found is treated as unreadable for the first five or six tries, with pauses that double (`storage/scrub.rs` and `resume.rs`).
- The node calls a file gone only if its disk is there (`open_stored` in `crates/node/src/disk/file.rs`). It is not if the file's folder is missing and either is a link, or the mark is missing too.
  That also holds for files whose seals could not be read at the start.

## Tests

`a_file_that_is_not_found_for_a_moment_during_the_replay_is_looked_for_again`, in `crates/protocol/tests/hostile/replays.rs`, failed before. `an_update_that_stays_gone_is_not_waited_for_without_end` is its control.
`an_update_is_not_taken_for_gone_while_its_disk_is_unplugged` is in `crates/node/src/disk/tests/updates.rs`.

## Attacks

A second tester lost 10 and 11 backed epochs on real processes, with files that were not found for the first 8 s of a start, before their seals had been read. Those now get 15 s too (`disk/unreadable.rs` in the node):
`an_update_that_is_not_found_at_the_start_is_looked_for_a_while_longer` failed before.

A third, at 69f08a4, lost nothing in ten runs with files not found for 9 to 13 s, or a disk unplugged for 45 s. But five failed reads and then one miss lost six backed updates, since both were counted together.
They are now counted apart: `so_it_is_after_many_reads_of_it_have_failed` failed before.

A file that is not even listed at the start, as in a subfolder that is mounted late, gets no such time. The peer cannot tell it from one that is gone, so that is the damaged disk of [LOST 19](lost-19-backed-epochs-given-up.md#what-is-left), which is open.

A fourth, at c73ec37, played the failed reads again, on one peer and on four, and all 18 updates were kept.

## Cost

A file that is really removed between a start and its replay delays that peer by up to half a minute. A state on a disk that was unplugged is read again after the pauses of an unreadable file, and no longer at the next listing.
