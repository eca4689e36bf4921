# LATE 31: beside a sleeper, a voter whose own minute was over named the wrong wait

**Fixed.** Only what the peer said was wrong.

## How it showed

The fuzzer found it: `lab fuzz --seeds 218 --add old-disks`, "waits for votes without cause". The anchored head was lost with eleven old disks, and two sleepers brought a running round. Ten voters came back 54 s after five others.
For 55 s the early ones said that they waited for `votes`, which sends a user to look at connections and disks.

## Cause

On a branch that lacks the head each voter withholds its vote for a minute of its own. A peer said `newer_state` only during its own minute, though the swarm was still waiting for that reason. A round at rest already said so.

## Fix

In `crates/protocol/src/peer/startup.rs`, such a peer also says `newer_state` for a minute from when its roster came to have a quorum. When it votes has not changed.
That this swarm waited at all, with nobody away, is what is left of [LATE 15](late-15-minute-with-nobody-away.md).

## Tests

`a_voter_beside_a_sleeper_says_that_it_waits_for_a_newer_state_until_later_voters_have_had_their_minute`, in `crates/protocol/tests/hostile/blackouts.rs`, failed before. The seed failed at ace7f90, and passes.

## Cost

If such voters cannot confirm for another reason, they say so up to a minute later.
