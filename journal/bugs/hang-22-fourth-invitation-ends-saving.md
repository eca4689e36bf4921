# HANG 22: a fourth invitation could end the saving

**Fixed.** Only invitations that are there count towards the four, and the other machines keep their places until all four can vote.

## How it showed

Whoever checked the other fixes found it, in the simulator.
Ten peers in memory voted under three invitations, eight of them under one. A peer with a fourth invitation came, and so only one machine of each was to vote.

- With two of those four away, the handover was made, and nothing more was saved, though nine peers of eleven were there.
- With three of them behind, the [rule for handovers](wrong-05-backed-epoch-discarded.md) refused it. The leader proposed it again and again, and no other anchor was made, though seven voters of ten were in step.

## Cause

The leader proposed a handover whenever the voters should change, without asking whether the next ones could anchor. And invitations that had long gone counted towards the four: [HANG 24](hang-24-absent-invitations-keep-seats.md).

## Fix

- `Leader::could_anchor`: a handover waits until a quorum of the next voters is able to vote, and one more if it takes the places of voters who are able to.
  Until then the present voters go on, and their machines still replace each other (`Leader::handover`).
- A handover that resignations force is made only if a quorum of the next voters stays, and has just reported.
- The absent do not count towards the four.

## Tests

`crates/protocol/tests/hostile/fourth_invitation.rs` has both cases, which failed without the first fix, and one for the waiting.
`invitations_that_have_gone_do_not_make_a_newcomer_the_fourth` in `crates/lab/tests/shared_invitations.rs` has the attacks, and failed before the second.
From outside they are `fourth-invitation-and-restarts` and `fourth-invitation-visits`.

## Cost

The shared invitation keeps its many votes for as long as one of just four cannot vote, and until then the newest invitation has none.

## Attacks

**The first fix did not hold,** though this page called the bug fixed. It was only the wait for a bare quorum. A tester broke it on real processes, with no fault, where six machines shared an invitation beside the first peer and a friend:

- Those two had quit, a fourth invitation came, and two of the six restarted. Their resignations forced the handover that had been put off, to four voters of whom two had long gone.
- Only the friend had quit, and a fourth invitation came for 20 s. Eight voters became four, of whom one had gone, and then the visitor left too.
- While the handover was put off, no voter that had died was replaced.

A second tester broke the second fix with a fourth invitation that stayed in the roster and never consented, as its vote file could not be written. New machines of the shared invitation were then
not asked, and saving ended as the old ones died. They are now asked until four invitations *vote*. The test is `a_fourth_invitation_that_never_consents_does_not_keep_new_machines_from_being_seated`.
Meanwhile that peer's `handovers.log` grew by 3 kB a second, which was not mended. A fourth invitation that came just before a kill, three quits or a revocation held, in one run each.

A handover that a revocation forces is still made at once, whoever can vote.
If four invitations really have met and then two quit, saving ends: that is [what is left of HANG 24](hang-24-absent-invitations-keep-seats.md#what-is-left).
