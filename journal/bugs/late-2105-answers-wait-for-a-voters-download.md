# LATE 2105: after a blackout all wait for one voter's download

**Open.** Peers that have the newest state give no answer until a voter that they need has it too. That ends by itself.

## How it showed

Three voters on uplinks of 2 Mbit/s are switched off, and one comes back with damaged states. The other two miss promise 4's minute, though they lack nothing.

The lab's checker gave a whole swarm at rest the time of one state, until [CHECK 2107](check-2107-stalls-passed.md). A review of the round's changes, by a model, found that. [A club's mornings](late-54-three-untraced-waits.md#in-a-club) had shown the same.

## Cause

A voter votes and confirms only once it has caught up.

## Fix

None has been tried. A confirmation needs only the voter's vote file, so it could be given during the download.

## Test

`voters_that_have_the_newest_state_answer_while_another_fetches_it`, in `crates/lab/tests/stalls.rs`, is an expected failure. The checker's excuse is `voter_catches_up`.
