# HOLE 482: a backup's revocation that is delivered later misses the newest invitation

**Fixed.** It ends that invitation, or is not called done.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. Ben was revoked and invited again after a backup. `revoke ben` from the backup reached no peer, and the next `amend` delivered it. `volunteers` said `revoked`, and Ben still exported the model.

## Cause

Only `revoke` itself asked whether the swarm had the revocation already, which shows that the folder is out of date.

## Fix

A copy [revokes the next eight numbers too](hole-06-revoked-invitation-gets-in.md). If the swarm has even the last of those, a later delivery says to run `revoke` again, and the name stays `revoking`.
It does not sign more by itself: the pending revocation may be an old one, after which the name was rightly invited again.

## Tests

`a_backups_revocation_that_is_delivered_later_is_called_done_only_if_it_ends_the_newest_invitation`, in `crates/cli/tests/invitations.rs`.

## Attacks

An independent test found a regression. A copy revoked a name offline, had the line delivered, and invited the name again. Every later command said to revoke it again, which would end the new invitation.
That stops once the folder has invited the name (`a_backup_does_not_ask_to_revoke_a_name_that_it_has_invited_again`). A copy could revoke one name offline only six times, so the line now holds some 700 revocations (`a_backup_revokes_one_name_offline_many_times`). Online, 31 times held.
