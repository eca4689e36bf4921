# HOLE 4: honest voters signed handovers that dropped voters who were in touch

**Narrowed.** No voter signs its own place away, so a handover keeps a quorum of the old voters that was there to vote; it can still drop the others.

## How it showed

A member mustered the others into rounds whose rosters lacked most of them, and led handovers there. Twelve voters became
itself, two that had left, and one or two more. No anchor could then be made without it.

## Cause

A voter took the round's roster for the truth about who is absent, even about itself.

## Fix

In checking a handover, a voter counts itself as present. An honest leader keeps everybody who reports to it, and proposes only once a
quorum does, so its handovers are not held up.

## Tests

`voters_do_not_sign_away_their_own_places_to_leave_voters_that_are_gone` failed before.

## Cost

None that was seen.

## What is left

A hostile member that hosts a round (HOLE 3) can drop up to two fifths of the voters with each handover, down to four, though they are in
touch. Voters talk only to their leader, so one cannot tell that another is there. The trial in which they all knock at each other brought a new hang.
An honest leader seats the dropped again. The organiser can revoke the member, and `recover` names new voters.
The expected failure is `a_voter_cannot_drop_others_that_are_in_touch`.
