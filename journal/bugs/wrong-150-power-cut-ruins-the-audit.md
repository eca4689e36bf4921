# WRONG 150: a power cut makes `audit` and `credit` report tampering for good

**Fixed.** A torn record of any length is cut off, and logs that were spoiled in this way read again.

## How it showed

An independent test of disk faults found it. An unsynced record was left as zeros. It was over 1.5 times as long as the one before, so the next start kept it as damage, and appended behind it.

## Cause

Without its header, a record's length was guessed from the one before.

## Fix

Before a record that is longer than that guess, its place is synced to the file `long-seal`. Nothing but zeros between two records is read as such a tear.

## Tests

`so_it_does_after_a_tear_in_a_seal_that_is_much_longer_than_the_last` in crates/node/src/disk/tests/mod.rs.

## Cost

One more small file is written for such a seal. Whole records that are zeroed look like a gap, as removed ones do.
