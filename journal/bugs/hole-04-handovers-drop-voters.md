# HOLE 4: honest voters signed handovers that dropped voters who were in touch

**Narrowed.** No voter signs away its own place, or that of a voter who answers when it is called. A voter that cannot be dialled cannot be called, and can still be dropped.
In [an open run](../two-tiers.md) a stranger cannot do this.

## How it showed

The review of b89677d found it.
A member mustered the others into rounds whose rosters lacked most of them, and led handovers there. Twelve voters became
itself, two that had left, and one or two more. No anchor could then be made without it.

## Cause

A voter took the round's roster for the truth about who is absent, even about itself.

## Fix

In checking a handover, a voter counts itself as present. It calls every other voter that the handover would drop, and prevotes only if none of them answers within 1.5 s
(`Witnesses::may_be_there`). It calls where that voter itself last said that it listens, or else where the first roster did, and also where the present roster does.

An honest leader keeps everybody who reports to it. If a proposal of its fails, perhaps because the others hear a voter that it does not, it drops nobody as absent until the next anchor.

## Tests

In `crates/protocol/tests/hostile/handovers.rs`, these failed before: `voters_do_not_sign_away_their_own_places_to_leave_voters_that_are_gone`, `a_voter_cannot_drop_others_that_are_in_touch` and
`a_voter_cannot_make_itself_needed_by_keeping_voters_that_are_gone_and_dropping_the_others_one_by_one`. `the_same_leader_can_drop_voters_that_are_gone` shows that their attack does get votes.

## Cost

A handover that drops an absent voter takes 1.5 s longer. If that voter does answer, the next anchor is 6 s late.

## Attacks

With only the first rule, a member could do the same harm in more steps. Of twelve voters two were gone. It kept those two, and dropped the others a few at a time, each time with
a quorum of those that stayed. After four handovers there were seven voters, of whom four were honest and there, and the quorum was five. Hence the second rule.

That rule was reviewed, and not attacked anew. A voter cannot call one whose address it does not know, and a member can keep addresses out of the rosters. Voters now learn them from hails too (HOLE 3).

## What is left

A hostile member that hosts a round (HOLE 3) can still do that to voters that cannot be dialled. Those who can be dialled are seated first, so this concerns small swarms.
An honest leader seats the dropped again, if it has a quorum. The organiser can revoke the member, and `recover` names new voters.
The expected failure is `a_voter_cannot_drop_others_that_are_in_touch_and_cannot_be_dialled`.
