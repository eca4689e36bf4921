# HOLE 4: honest voters signed handovers that dropped voters who were in touch

**Narrowed.** No voter signs its own place away, so a handover keeps a quorum of the old voters that was there to vote; it can still drop the others, until a hostile voter is needed for every anchor.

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

## Attacks

The harm that first showed can still be done, in more steps. Of twelve voters two were gone. A member kept those two, and dropped the others a few at a time, each time with
a quorum of those that stayed. After four handovers there were seven voters, of whom four were honest and there, and the quorum was five.

## What is left

A hostile member that hosts a round (HOLE 3) can drop up to two fifths of the voters with each handover, down to four, though they are in
touch. Voters talk only to their leader, so one cannot tell that another is there. The trial in which they all knock at each other brought a new hang.
An honest leader seats the dropped again, if it has a quorum. Where some voters are gone, the member can keep those and drop the others until no anchor can be
made without it. The organiser can revoke the member, and `recover` names new voters.
The expected failures are `a_voter_cannot_drop_others_that_are_in_touch` and
`a_voter_cannot_make_itself_needed_by_keeping_voters_that_are_gone_and_dropping_the_others_one_by_one`.
