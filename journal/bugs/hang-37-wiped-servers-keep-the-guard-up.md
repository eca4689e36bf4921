# HANG 37: if all dialable peers are wiped while an update spreads, the swarm can stop for good

**Open.** It lasts until the dialable peers are stopped for a while. Nothing saved is lost.

## How it showed

The fuzzer found it, with seed 120000278 at 0e61a4b: "has not caught up". All four dialable peers of 40 were wiped within 4 s of a seal, before that seal was anchored. Everybody came back, and in 18 minutes no epoch closed and no anchor was made.
Of the 32 voters, 19 had the new state and could vote, where 20 are needed. Six had lost their vote files, and seven had missed the update.

The seed passes at 0c8a5b6 by chance. The test's scenario hangs in all four plays, there and now.

## Cause

The update is left only with peers that cannot be dialled. The wiped ones download the state from those, and so have no update to pass on. The voters who missed it must download the state too, for which they need [witnesses](../../docs/history.md#whose-state).

The guard is meant to stay up only while the voters could make an anchor without those whom it shuts out (`anchor/witnesses.rs`). Here it does not fall:

- The dialable voters hear a quorum, so they tell everybody that one witness is needed.
- They have lost their vote files, so they are no witnesses themselves (`Peer::testimony`).
- The voters who could be witnesses cannot be dialled, and nor can those who need one.

Without an anchor the wiped peers give no first answer and add up no gradients, so no epoch closes either.

## Fix

None was tried. `Witnesses::known_guard` could take a guard of one only from voters that name a state which they hold. That would let the guard fall in more cases, so it needs the attacks of [HOLE 3](hole-03-one-member-replaces-the-weights.md) first.

## Tests

`a_swarm_goes_on_after_all_its_dialable_peers_are_wiped_while_an_update_spreads`, in `crates/lab/tests/known_issues.rs`, is expected to fail.

## What is left

All of it. Stop all dialable peers together for 20 s, and start them again. In four plays of four the swarm then went on within 15 s.
