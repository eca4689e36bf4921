# HANG 740: a terminal cuts `sign`'s answer short, and the signature is wasted

**Fixed.** The waiting command asks again, and says to give the answer as a file.

## How it showed

An independent test of this release's fixes found it. After four `revoke`s in a copy of the organiser's folder, the answer for a rollback had 4,935 letters, and a terminal passed on 4,095.
The command said "copy it again" and ended. An answer fits only its request, so that cost `sign --abandon` and a second trip to the key.

## Cause

Since [HOLE 617](hole-617-offline-recovery-forgets-revocations.md) an answer has the key's revocations, and a copy signs nine at a time. The command read one line, once.

## Fix

At a terminal it goes on waiting if a line is neither a whole answer nor a file with one. A long answer must still be given as a file, as the guide says.

## Tests

`an_answer_that_a_terminal_has_cut_short_can_be_given_again_as_a_file`, in `crates/cli/src/orders.rs`.
