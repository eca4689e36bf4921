# HOLE 101: a revocation that reached nobody is shown as done

**Fixed.** A name is `revoking` until a peer is known to have its revocation, and the next command delivers it.

## How it showed

An independent test of the organiser's tools found it. `revoke` failed while the swarm was off. `volunteers` then said `revoked`, `invite` said that the old invitation stays revoked, and that invitation exported the model.

## Cause

The list has a deed before it is signed, and nothing recorded its delivery.

## Fix

The folder's file `delivered` does. `invite`, `revoke`, `amend`, `recover` and `rollback` deliver all that is not in it, and warn if they cannot. `volunteers` also takes the word of the peer's folder that it reads.

## Tests

`a_revocation_that_reached_nobody_is_not_called_done_and_the_next_command_delivers_it` in crates/cli/tests/invitations.rs.

## Cost

While one is pending, each of those commands first searches for peers, for up to 2 s without the DHT. An older folder delivers all its revocations once more.
A folder that is never online cannot learn of a delivery, and goes on warning.
