# LATE 14: with a large model, the first answer after a start can miss the minute

**Narrowed.** A first answer no longer waits for a seat. It still waits for the newest update, so it is late where an update takes most of a minute to reach everybody.
The bug was a cost of the fix for [WRONG 6](wrong-06-answers-before-catching-up.md), and was found by an attack on that fix.

## How it showed

Whoever checked the other fixes found it, in the simulator.
With a quarter of the 400M model on crowded links, a newcomer had the state after 153 s, was seated by a seal 8 s later, and told its first epoch after 203 s.
With a 40 MB model on uplinks of 20 Mbit/s, a wiped peer answered after 77 s, where cc74701 took 15. The lab's checker had an excuse that let both pass.

## Cause

Only an anchor of a round that listed a peer's present life proved to it that a quorum had spoken since its start. So it waited for the next seal, and then for that seal's update, which takes most of an epoch
where updates are large.

## Fix

A guest that has yet to answer draws a *nonce*, and sends it to the first two in line to lead the anchors (`finality/nonces.rs`). The next anchor that is due names it. The guest answers once it has that anchor's head,
the newest floor, and a fresh anchor on its branch. That answer is not backed until it is seated.

It asks after 3 s where an update takes 10 s or more to reach everybody, also while it is still downloading. Elsewhere it first waits 16 s for a seat, since that brings a backed answer.
A round whose close is far off is now begun again for any guest, because one that has answered no longer says on its card that it has just started.

**Why WRONG 5 and WRONG 6 stay as they were.** The nonce did not exist before the start, so a quorum signed that anchor afterwards, and its floor has all that was saved before. A roster that lists the peer proves just the same, so
the model in `finality/models/backed.rs` stands for both. A sleep or a cut voids the nonce. The peer goes on noting the highest epoch that it hears of until it could answer, and tells none below that. What is backed has not changed.

## Tests

In `crates/lab/tests/big_model.rs`, `newcomers_catch_up_in_time_while_updates_fill_the_uplinks…` was the expected failure. `a_peer_that_restarts_waits_neither_for_the_next_seal_nor_for_its_update` is new, and its scenario was late before too.
`finality/nonces.rs` has unit tests.

| seconds to the first answer | plays | before | late | now | late |
| --- | --- | --- | --- | --- | --- |
| newcomers to a quarter of the 400M model, whose state alone takes 128 s | 6 | 203 to 211 | 6 | 160 to 164 | 0 |
| a peer restarts there, and downloads the state | 8 | 151 to 199 | 4 | 141 to 158 | 0 |
| a restart or a wipe with 40 MB on 20 Mbit/s, at nine moments of the epoch | 18 | 52 to 105 | 16 | 8 to 59 | 0 |

## Cost

An anchor has one more field, of one byte and about nine for each nonce, 256 at most. So messages and vote files have changed (wire 17, format 3). A handover names none. A nonce brings on no anchor,
and each guest that asks dials two more peers. A first answer can again be unbacked, as at cc74701.

## What was tried

Guests that have caught up were sent the draft, as members are. That made the 77 s into 62, and did nothing on crowded links. It was not kept.

785d68d began the round again in place of the seal if a crowd of guests waited. That did nothing for a few guests, and was [HOLE 12](hole-12-false-guests-put-off-the-seal.md). It is gone, and the two tests that needed it pass by nonces.

## Attacks

A tester restarted real peers nine times on uplinks of 1.3 Mbit/s, some cut off or paused. No first answer lacked what was saved, and two were late, as below. It was not confirmed that a nonce gave those answers.
A guest that had been named by its nonce and was then cut off could still answer, in the simulator. [That is mended](wrong-06-answers-before-catching-up.md#attacks).

## What is left

A peer that starts while the newest update is spreading waits for it, though it may hold the state before. With an old disk it may have told that epoch already, and it cannot know. Nor is any anchor made until most voters have that update.
If the next seal comes first, it waits for that one's too. With 40 MB on 10 Mbit/s an update takes 75 s, and five restarts of seven were late: four answered after 90 to 96 s, and one after 189 s. Before, all seven were, with 92 to 169 s.
The expected failure is `nor_does_it_miss_the_minute_if_an_update_takes_longer_than_that_to_reach_everybody`.

The same holds for a peer whose disk has hung since its start, which has only 10 s once that ends. In seed 70000516, with all five kinds of disk fault, it had followed in private,
and waited 11.8 s for the newest update from a sole server on 9 Mbit/s.

A leader that leaves nonces out, or a member that fills its 256 places, makes guests wait for a seat as before. So does a leader that is not among the first two. That is read from the code.
