# HOLE 6: `revoke` says "Revoked", and the invitation still gets in

**Narrowed.** A reported revocation ends every invitation of that name of which the organiser's folder or the peers asked have any trace.

**What a user can do.** Run `revoke` once more.

## How it showed

The review of b89677d found it.
`revoke ben` reached no peer, Ben was invited anew, and `revoke ben` then ended only the new invitation: nothing could end the leaked one.
And with the organiser's folder restored from a backup, `revoke` ended an old invitation, while the name's present one still worked.

## Cause

A name's invitations are numbered, and `revoke` signed only the highest number that the folder knew.

## Fix

It signs every number up to the folder's, and one more if no invitation is open, so what it signs last is always new to the folder.
It asks the swarm first. If a peer proves that it has that revocation, the folder is old, and `revoke` goes on to the next number until one is news.
`revoke --deliver` has no key: it delivers, and then fails with the advice to sign again.

A folder that knows that it is a copy also revokes the name's next eight numbers. The original may have given those after revocations that it never delivered.

`invite` gives a name no new invitation until a peer has the revocation of the last, so the swarm has a trace of each. An offline key is told so by `--vouch`.

## Tests

In `crates/cli/tests/invitations.rs`: `a_revocation_ends_the_earlier_invitations_whose_own_was_never_delivered` and
`a_folder_from_a_backup_revokes_the_invitations_that_were_given_since`. For a copy, `a_backup_revokes_invitations_that_followed_revocations_which_were_never_delivered`.
For `invite`, `a_name_is_not_invited_again_until_the_swarm_has_its_revocation`.

## Cost

One more kind of knock, and a new form of the line that `--offline` prints. Each `revoke` uses up a number, and adds about 100 bytes to
every peer's list and to that line, which holds about 700. In a copy it uses up nine. Delivering one line twice now ends with an error.

## Attacks

An invitation without a vote, and a name that had been revoked 70 times while no peer was online: both were ended. But `--offline` then printed a line
that `--deliver` called mistyped. It now refuses, and says to revoke without `--offline`: `a_revocation_that_is_too_long_to_be_read_back_is_not_printed`.

## What is left

If a revocation never reached the peers that are asked, the name was invited again, and the folder then goes back to before both without knowing it, nothing shows that the later invitation exists.
The first takes a false `--vouch`, or peers that have been cut off since. The last takes a snapshot of a whole disk, or a backup that is claimed against the guide. A copy that knows misses only what is over eight numbers ahead, as after another copy's undelivered revocation.
A margin in every folder would not help, since the forgotten revocation would have had it too. Run `revoke` once more for each time that may have happened. To close this, an invitation
would have to carry its date, and a revocation to end every earlier one of a name. That was designed and not built: it changes the pass, by which peers of different
versions tell each other so, and voters are struck off by their invitation's key, which such a revocation would not name. The expected failure is
`an_invitation_of_which_neither_the_folder_nor_the_swarm_has_any_trace_is_revoked_too`.
