# HOLE 7: a voter that is revoked and invited again with `--no-vote` goes on voting

**Narrowed.** A revocation ends a vote at every peer that has heard of it, unless the revoked voters are a quorum by themselves and run patched peers.

**What a user can do.** Run `recover` before you invite them again.

## How it showed

The review of b89677d found it.
One of three voters was revoked, and came back from its folder with an invitation that had no vote. `saved` went from 10 to 45. A peer could
also put a revoked pass in its consent, and be given a place.

## Cause

Votes and places went by the peer's key alone, and the check of a pass did not look at the revocations.

## Fix

- A revoked pass proves no invitation, in a consent or to `recover`.
- A peer whose invitation has no vote casts none, and counts as absent.
- A leader counts no vote or receipt of a revoked invitation, and hands over at once to voters without it, even to fewer than four.
- A voter prevotes no anchor that keeps a revoked voter, so a hostile leader cannot keep one either.
- A voter that is invited again with a vote shows that in its consent, and keeps its place.

Anchors that were made before still count, since every newcomer must be able to check them.

## Tests

- `crates/protocol/tests/hostile/revoked.rs`: the former voter is honest or not, and leads or not, among three voters and four.
- `a_revoked_invitation_proves_no_right_to_vote`, in `crates/node/src/net/tests/admission.rs`.

## Cost

Each revocation of a voter makes a handover, and anchors pause for the moment that it takes to spread. To revoke one of three voters or fewer
stops the saving until it is invited again with a vote, or the organiser recovers.

## Attacks

Three of four voters were revoked, came back, and went on voting with each other. The fourth had heard of the revocation, and believed 152
anchors that they made alone. A false invitation in a consent, and a lock from before the revocation, were followed through the code and do no harm.

## What is left

**Revoked voters who are a quorum can go on making anchors,** if the organiser invites them again without a vote and they patch their peers. An anchor
does not show whether it was made before or after a revocation, and the earlier ones must count. One volunteer's machines can be a quorum in a run that
has never had four invitations. The expected failure is `a_peer_believes_no_new_anchor_of_a_quorum_that_is_revoked`.

A peer could refuse new anchors once the voters lack a quorum that is not revoked. But it must take their handovers, which may be from before the revocation, and one handover to keys of their
own choice gets round that. Only the organiser can say where the log ends, and a recovery says just that.

After revoking so many voters, run `swarmstep recover` before inviting them again. It names only voters whose invitations may vote.
