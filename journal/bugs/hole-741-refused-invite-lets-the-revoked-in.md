# HOLE 741: after a refused `invite NAME`, a list lets a revoked volunteer back in

**Fixed.** `invite --from` leaves a revoked name out until an invitation by name has been given out.

## How it showed

An independent test of this release's fixes found it. In a copy of the organiser's folder, `invite mallory` was refused, since no peer answered. The next `invite --from` gave her a new invitation, with no word.

## Cause

Since [WRONG 619](wrong-619-three-small-false-words.md), an `invite` that fails leaves its name listed as invited and unsent. A list took every unsent name for a new one.

## Fix

A list takes an unsent name that has ever been revoked for revoked. `volunteers` still shows it as invited, since the folder cannot know whether an interrupted command had printed the invitation.

## Tests

`an_invitation_that_was_refused_does_not_let_a_list_bring_the_revoked_back`, in `crates/cli/tests/invitations.rs`.
