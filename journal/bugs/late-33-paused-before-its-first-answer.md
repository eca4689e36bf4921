# LATE 33: a peer that was paused between its seat and its first answer waited a minute

**Fixed.** It cost up to a minute, and no epoch closed meanwhile if that peer was the only dialable one.

## How it showed

The fuzzer found it, with seed 80000420 at b22b046: "waits for votes without cause". The dialable one of two peers restarted, was seated, and slept for 5 s. The two then made an anchor every 8 s, and it answered 61 s after it woke.

## Cause

A first answer needs an anchor that names a roster made since the peer last woke. The next seal would bring one, but a peer sums nothing until it has answered, so no seal came. A round that has contributions is begun again for a
member that has woken only after 60 s. A guest has another way, the [nonce](late-14-first-answer-waits-for-a-seat.md), but this peer had a seat.

## Fix

A member that has yet to answer, and whose card in the roster is from before it last woke, sends a nonce as a guest does (`Peer::make_anchors`). Like a guest's, its answer is not backed until there is a new roster.

## Tests

`a_server_that_is_paused_between_its_seat_and_its_first_answer_does_not_wait_a_minute_for_a_new_roster`, in `crates/lab/tests/meeting_again.rs`, failed before, with an answer 60 s after the pause. The seed passes.

## Cost

None is known.

## Attacks

A tester who had not written the fix tried it on real processes at e48ece8. 36 restarts with pauses took at most 39 s.
