# LATE 52: a round can stall for minutes on an owner that refuses every part

**Fixed.** A leader that cannot sum has an undialable member stand in for it.

## How it showed

The fuzzer found it, with seed 140000006 at 3841ce3: "waits for seat without cause", 66 s after the last churn. It fails in the same way at 0e61a4b.
Of 59 peers nine can be dialled, and many of those had just restarted and had yet to tell an epoch.

| seconds after the launch | what happened |
| --- | --- |
| 159.2 | The round's proposer asks for votes on epoch 33, and quits with a second of the five deciders. The other three have all restarted, and never get the whole update |
| 159.4 | One of the three, which is also the group's host, is made the owner of all chunks. It refuses every part from then on, and is not replaced |
| 207 to 228 | Those three and half of the swarm sleep, and wake. This is the last churn |
| 228 to 306 | The round calls itself working with 58 peers, and its close is forecast a second later with each second. Anchors are made every 8 s. Nine servers go on waiting for a first answer |
| 306.6 | A peer musters. The nine answer within a second, and epoch 33 is sealed 2 s later |

## Cause

The table is from the trace. The reasons are read from the code, and no experiment has confirmed them.

- A peer that has told no epoch takes no parts (`on_chunk` in `peer/inbox.rs`).
- The host does not begin the round again to seat its guests, since it is still waiting to vote on the old proposal (`is_engaged` in `commit/decider.rs`).
- A stalled upload is expected to stall for as long again, so the round is never about to close, and the 25 s allowed for that do not run.

We did not trace why that peer was made the owner, why no undialable member stood in for it, or which timeout ended the round.

## Fix

A decider forgets a proposal that awaits its vote once it has promised a later ballot, since it can never vote for it. As the next host it is then free to begin the round again for its guests.

The owner was the leader itself, which takes every chunk when it has no candidate. A member stood in only if the leader's sums hung. Now one also does if the leader has been unable to own for 10 s (`Tenure::stand_in`).
That mended [LATE 11](late-11-hung-voters-hide-a-lost-quorum.md#a-leader-that-has-yet-to-answer) too.

## Tests

`a_decider_stops_waiting_to_vote_in_a_ballot_once_it_has_promised_a_later_one`, in `commit/decider.rs`, and `epochs_close_beside_a_sole_dialable_peer_that_has_restarted_and_has_yet_to_answer`, in `crates/protocol/tests/hostile/roles.rs`.
The second makes the stall's position by design: the only possible owner refuses every part, and there is no guest. Seed 140000006 showed the stall only at 5a969e5, and the fix was not played at that commit.
