# LATE 14: with a large model, the first answer after a start can miss the minute

**Open.** It is a cost of the fix for [WRONG 6](wrong-06-answers-before-catching-up.md). The peer has the verified state in time, and answers by itself up to two epochs later.

## How it showed

With a quarter of the 400M model on crowded links, a newcomer had the state after 153 s, was seated by a seal 8 s later, and told its first epoch after 203 s.
With a 40 MB model on uplinks of 20 Mbit/s, a wiped peer answered after 77 s, where cc74701 took 15. The lab's checker had an excuse that let both pass.

## Cause

Only an anchor of a round that lists a peer's present life proves to it that a quorum is on its branch now. So it waits for the next seal, and then for that seal's update, which takes most of an epoch
where updates are large. A round is begun again for it only if the close is far off, since that wastes the uploads that have begun.

A *new* peer may be refused until the next epoch boundary. The wait for the update goes beyond that, and so does any wait of a peer that has been in the run with this disk.

## What is mended

A crowd no longer waits for that update. If guests who have just started would make the roster half as large again, and an update takes 10 s or more to reach everybody, the round is
begun again in place of the seal (`verdict::keeps_crowd_waiting`). They then tell the state that they have. It costs that epoch a second close. The tests, which both failed without it, are
`a_crowd_of_undialable_newcomers…` in `short_uplinks.rs` and `newcomers_do_not_replay_three_updates…` in `sole_server.rs`. Fewer guests still wait, or every arrival would cost a close.

## What was tried

Guests that have caught up were sent the draft, as members are. That made the 77 s into 62, and did nothing on crowded links, where members too get an update some 40 s after its seal. It was not kept.

Two ideas were not tried. A guest could go by any fresh anchor, but one that was held up in a cut looks fresh, and the answer could then lack what is saved. Or a seated peer could tell the state
before the seal that seats it. It would then have to tell marks that came from that seal from those of a rival branch, or it might tell a lower epoch than it once did.

## Tests

`newcomers_catch_up_in_time_while_updates_fill_the_uplinks_and_nobody_else_falls_behind`, in `crates/lab/tests/big_model.rs`, is the expected failure. The checker reports the bug as "waits for seat without cause".
