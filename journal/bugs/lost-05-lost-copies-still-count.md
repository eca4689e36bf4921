# LOST 5: a copy that had rotted or been removed still counted

**Fixed.** A removed copy stops counting within seconds and a rotten one within a stated period, and both are made again.

## How it showed

The review of b89677d found it.
Three peers rested on a saved checkpoint, and its file went bad on one after another. The status went on saying three holders. All
three had the state in memory, left with SIGTERM, and the model was gone.

## Cause

A state was verified once in a life. Leaving wrote nothing if a file was thought to be there. The status counted holders in the last
seal's roster, and said three if there had been no seal since.

## Fix

- A holder lists its states every 2 s (`storage/scrub.rs`). It reads the floor, the saved checkpoint, its newest and its journal's
  base once every second for each MB of the state, and every 20 s at the most often. On Linux that read bypasses the page cache.
- A disk that has not answered for that period and a minute more is taken to hang. Its copies stop counting, and its peer is replaced.
- A lost checkpoint is stored again from memory if it is there, and is otherwise fetched as in LOST 4.
- A peer that leaves writes its state anew, even over a file of the same.
- The swarm's proposer counts the cards that list the saved checkpoint once a second, and the count goes down the keys to every status.

## Tests

In `crates/protocol/tests/hostile/disks.rs`: `copies_that_are_removed_get_no_receipts_ten_seconds_later`, `…is_stored_again_from_memory`,
`…are_fetched_again_from_the_last_sound_one`, `every_peer_is_told_how_many_copies_are_left`, `a_copy_on_a_disk_that_hangs_stops_counting` and `a_peer_that_leaves_writes_its_state_anew…`.

## Cost

A holder reads 1 MB/s on average for each of those files. Rot in a state of 4.8 GB can count for 80 minutes. Listing waits behind a
state that is being written or read. Older checkpoints, kept for rollbacks, are verified only when they are used. Briefs and notices
are a few bytes longer.

## Attacks

The first reproductions pass, and the test of a disk that hangs fails once its rule is taken out. Three holes were found, and mended with tests that failed before:

- A file that was away for some seconds on every holder, as on a shared drive that is unplugged, stayed hidden until a restart. A holder now looks out for
  it, and reads it through when it is back: `a_checkpoint_that_was_missing_from_every_disk_counts_again_once_it_is_back`.
- A holder that tried to store it again from memory stopped looking out for it, even if that write failed, as it does on an unplugged drive. Only a write that
  succeeds now ends the lookout: `a_checkpoint_that_could_not_be_stored_again_while_its_disk_was_away_counts_once_that_is_back`.
- Once the whole `states` folder had been removed, nothing could be stored until a restart. It is now made again: `a_peer_whose_folder_of_states_is_removed_makes_it_again`.

Every disk lost the saved checkpoint and got it back five times, for 1 to 60 s, and in two runs three of the four came back rotten. All four copies were sound and counted in the end.
