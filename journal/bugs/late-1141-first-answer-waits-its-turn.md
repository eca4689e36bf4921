# LATE 1141: a restarted member got the update for its first answer last

**Fixed.** It answered after 64 s, and now after 42.

## How it showed

Seed 79003788 at c82c81d5: "waits for seat without cause". One uplink of 6 Mbit/s served 13 peers, which took 28 s for a state and as long for an update. After a cut they all fetched epoch 4, and epoch 5 was sealed a second later.
Two of them had restarted, and had yet to answer.

## Cause

A first answer is no lower than any epoch that the peer has heard of, so those two needed epoch 5. The others were within one epoch, as promise 4 asks. Yet all asked for the update with the same urgency.

## Fix

A member that has yet to answer asks as a straggler that holds a seal back does (`round/mod.rs`). Guests do not, or a crowd of newcomers would go ahead of the trainers.

We did not let it answer with epoch 4. It may have told an epoch 5 on another branch, with a disk that is gone.

## Test

`a_restarted_member_gets_the_update_for_its_first_answer_ahead_of_those_who_have_answered`, in `crates/lab/tests/fuzz.rs`, replays the case.
