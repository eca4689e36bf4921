# LOST 28: an older program erased a folder's order, and every anchor since

**Fixed.** Older programs refuse such a folder.

## How it showed

A tester of the operator's tools found it at 0e61a4b, on real processes, in 3 runs of 3. Four peers took a rollback and saved epoch 53. Then 0c8a5b6 ran on their folders for 8 s, with no error.
Back on the newer program, every vote was lost, nothing was called saved, and `export --newest` gave the undone epoch 30.

## Cause

The fix of [LOST 18](lost-18-recovery-puts-the-floor-back.md#the-late-floor) writes an overruled anchor to `handovers.log` before each order, and left the folder's format at 3.
The older program could not decode that record, took it for a torn end, and cut the log off there.

## Fix

In `crates/node/src/disk/votes.rs`:

- Before a peer writes such a record, it replaces the folder's `charter` with one that says format 4. If that fails, so does the write, which is tried again. Both formats are read.
- A folder that has such a record already is raised as its peer starts. If the disk is full, the peer warns and starts all the same.
- A folder is refused, before anything is written, if its log has a record whose checksum holds but which cannot be decoded.

The vote file is not touched, so the peer keeps its vote. Charters on the wire, invitations and the organiser's folder are as they were.

## Tests

In `crates/node/src/disk/tests/votes.rs`, these failed before:

- `a_folder_is_closed_to_older_programs_before_it_holds_an_overruled_anchor`
- `one_that_holds_it_already_is_closed_at_the_first_start_that_can_write_and_keeps_its_vote`
- `a_folder_with_an_intact_record_of_an_unknown_kind_is_refused`

## Attacks

A second tester, at 034e984, tried kills at the charter's rename and at the log's write, failing syncs, full and read-only disks, torn log tails, a deleted charter, a claimed copy, and upgrades from 0c8a5b6 and 0e61a4b. The run saved on each time, and both older programs refused the folders unchanged.
A folder of 0e61a4b that first starts on a full disk warns, and is protected only from its next start or order.

## Cost

A folder that has taken an order cannot go back to an older program. One that took it at a commit between the two fixes is safe only once this program has started on it.
A start reads `handovers.log` twice.
