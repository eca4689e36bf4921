# HOLE 14: from a backup, `revoke` refuses, and `invite` gives a vote or a revoked invitation

**Fixed.** A copy of the organiser's folder revokes any name, guesses nobody's vote, and hands out no invitation that a peer in reach knows to be revoked. Where no peer can say, it refuses.

## How it showed

A tester of the operator's tools found it. `init` advises a backup before anybody is invited. From that backup:

1. `revoke carl` said that nobody of that name had been invited.
2. `invite dora`, to renew her addresses, gave a vote to a volunteer who had been invited with `--no-vote`.
3. For a name that had been revoked and invited again, `invite --out` wrote the revoked invitation over the working one, and said that no peer answered while four did.

## Cause

Both commands took the folder's list of volunteers to be whole. The search for members dropped the peers' proof that the invitation was revoked.

## Fix

The folder now [knows when it is a copy](lost-16-restored-organiser-undoes-an-order.md). Until it is claimed:

1. `revoke` takes a name that is not listed, and says to check its spelling.
2. `invite` needs `--vote` or `--no-vote` for an invitation that is not listed.

And in any folder, if a peer proves that the invitation is revoked, `invite` notes that, counts the folder as a copy from then on, and goes on to the name's next
invitation. `--out` never replaces a later invitation than the folder knows of.

The same tester then put back the file `volunteers` alone, or deleted it. That went unnoticed: `invite` gave the vote again, and `recover` [named a revoked voter](hole-13-order-names-a-revoked-voter.md).
So `original` also says how many lines the list had, and a folder with fewer counts as a copy.

A later tester revoked `organiser`, the name with which the folder itself calls on the swarm. A backup then gave no order, even with `--force`. Now `recover` and `rollback` note that revocation
as `invite` does, and begin again with the next invitation. They do so only in their first survey, before anything is signed.
The next tester found that they listed that invitation with a vote, so that `invite organiser` gave it one unasked. They now call with one that has no vote and is not listed. The last line of the test failed before.

## Tests

The tests in `crates/cli/tests/invitations.rs` whose names begin with `a_backup`; `a_list_of_volunteers_that_is_old_or_missing_is_noticed` and `a_backup_gives_orders_though_the_organisers_own_invitation_has_been_revoked_since` in
`crates/cli/tests/organiser/backups.rs`.

## Attacks

At db6553c a tester gave orders among peers of 0e61a4b, with `organiser` invited without a vote, and from a backup that had missed three revocations of it. All worked.

## Cost

The option `--vote`. A copy cannot tell a misspelt name from a forgotten one. A folder from whose list a line was deleted by hand must be claimed.

## Where no peer can say

A backup that reached no peer handed out an invitation that had been revoked since, with a warning. It now refuses unless it is given `--vouch`: `a_backup_that_is_offline_hands_out_no_revoked_invitation`.
So an offline key whose folder was moved needs `claim`.

An order from a backup could [make a voter](hole-13-order-names-a-revoked-voter.md) of a volunteer whose revocation both it and the peers in reach had missed. If a quorum may have gone on without those peers,
it now names the new voters and [needs `--vouch`](wrong-610-backups-order-loses-an-amendment.md).

## What is left

A folder that [cannot tell that it is out of date](lost-16-restored-organiser-undoes-an-order.md#what-is-left) still does 1 and 2.

Among most of the voters, a backup's order only warns of a revocation that was never delivered. That was never in force and `revoke` never said "Revoked", so the voters would seat that volunteer too.
