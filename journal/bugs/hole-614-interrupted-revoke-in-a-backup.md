# HOLE 614: in a backup, an interrupted `revoke` is later called done, and misses the invitation in use

**Fixed.** All of its revocations are listed in one write, before it calls anybody.

## How it showed

An independent test of the operator's tools found it. A volunteer was revoked and invited again after the backup. `revoke` in the backup got Ctrl-C while it waited for a peer.
The next `invite` said that a peer had the revocation, `volunteers` said `revoked`, and she trained on.

## Cause

A copy [revokes the name's next eight invitations too](hole-06-revoked-invitation-gets-in.md), but listed those only after it had asked the swarm. A later delivery looks for newer invitations only behind those eight.

## Fix

The nine are signed together. The command asks the swarm about the first of them, and adds one for each that it has already.

## Tests

`a_backups_revocation_that_is_interrupted_ends_a_later_invitation_once_it_is_delivered`, in `crates/cli/tests/invitations.rs`.
