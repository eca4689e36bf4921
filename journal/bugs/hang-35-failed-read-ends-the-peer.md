# HANG 35: a failed read just before its first answer ended the peer

**Fixed.** The read is tried again each second, for a minute.

## How it showed

A tester of the disks found it at 69f08a4, on real processes. A peer had restarted and was waiting for a quorum. Reads of its stored state failed for 10 s as the quorum came, and it ended with
"what the peer had moved to its disk cannot be read back", twice of two. A burst of three failed reads was enough. No data was lost.

## Cause

A state that has been verified stays in its file until it is announced. Any error in bringing it back into memory stopped the peer. [LOST 23](lost-23-failed-step-in-the-replay.md) had only the replay's steps tried again.

## Fix

In `crates/node/src/driver/shelving.rs`, such a failure is logged, and reported after a second as a job that failed. The protocol then asks again.
The peer still stops at once if the file has changed or been cut short, and after 60 failures in a row, since a new start can get the state from others.

## Tests

`a_recall_whose_read_fails_can_be_tried_again_unless_the_file_is_damaged`, in that file, failed before. The tester's case now holds.

## Attacks

A tester at 4fb538e had the reads fail for 10 s, for 40 s, slowly and for good, and sent SIGTERM meanwhile. The 10 s case, which ended the peer at c73ec37, now holds.
Under lasting failures, one voter of four caught up or stopped after 65 to 95 s. With three voters the tester found [HANG 36](hang-36-unreadable-state-still-offered.md).

## Cost

A peer whose reads fail for good stops a minute later than it did.
