# LOST 6: one failed read was taken for damage

**Fixed.** A file that cannot be read is kept, tried again and waited for, and a run that loses updates to damage says so.

## How it showed

The review of b89677d found it.
One EIO at a start made a lone peer train on from its first weights, as backed, and later delete its sound state. After a blackout one
failed read hid the saved checkpoint until a restart, or deleted it if `export` asked meanwhile.

## Cause

A job that failed could not say why, so the protocol gave the state up. A file whose header failed to read was left out at the start.

## Fix

- `Work::Load` and `Work::LoadUpdate` fail only if the file cannot be read. One that is gone gives no chunks, and one that is damaged
  gives wrong ones. Only a damaged one is deleted.
- An unreadable state does not count as held, is not deleted, and is read again after pauses that double (`storage/scrub.rs`). A
  holder also fetches it anew. An unreadable update is tried again too.
- A file whose header cannot be read is tried again every 2 s (`disk/unreadable.rs` in the node).
- After a start the peer waits for such a file (`waits_for.kind` is `disk`), until it reads, a peer in reach has got as far [on the anchored branch](lost-26-unopened-update-beside-a-sleeper.md), or a quorum goes on without it.
- A peer that goes on from more than one update below the head of its own last anchor warns `went_back`.

The vote file and the handovers were already sound: a failed read of either refuses the start, and changes nothing. Unreadable first
weights are not deleted, and are read again at the next start.

## Tests

`crates/node/tests/node/reads.rs`, and in `crates/protocol/tests/hostile/disks.rs`: `a_checkpoint_that_cannot_be_read_is_kept_and_tried_again`,
`an_update_that_cannot_be_read_is_waited_for_and_replayed` and `a_peer_whose_file_never_reads_again_goes_on_from_the_state_of_the_others`.

## Cost

A peer whose best file never reads again, and is the only one of its kind, waits until its user moves the file away. If the quorum needs
that peer, so does the run. A holder whose read has failed is the last to be chosen for a minute.

## Attacks

The four first reproductions pass, and so do simulated swarms in which every peer's next read fails every 7 s. The first two tests in `reads.rs` fail once their rules are taken out.

`export --offline` still took a failed read for damage. It gave an older state, or said that the folder held no sound one, and with the vote file unread it knew of no
rollback. It now names the file and stops: `an_offline_export_names_a_file_that_it_cannot_read_and_takes_no_older_state`, which failed before.
