# HOLE 237: one failed read loses a revocation

**Fixed.** A peer reads its file of revocations before it writes over it.

## How it showed

A second independent test of the organiser's tools found it. The only peer with Eve's revocation could not read it at one start. The next revocation replaced the file, and her invitation worked again.

## Cause

A file that could not be read was taken for an empty one.

## Fix

The peer tries again until the read succeeds, and confirms no revocation before that. A file that reads and is damaged is still skipped.

## Tests

`a_peer_that_could_not_read_its_revocations_at_its_start_does_not_write_over_them` in crates/cli/tests/invitations.rs.
