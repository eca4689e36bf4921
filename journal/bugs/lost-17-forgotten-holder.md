# LOST 17: voters with damaged states did not wait for a holder that has no vote

**Fixed.** An anchor names the holders that have no vote, and voters wait for those too.

## How it showed

A tester of recent fixes found it at 3e1efd7, on real processes. Three peers voted and five did not. One slept through a blackout in which the voters' stored states were damaged.
The voters answered after 25 s, on the sleeper's branch. The sound holders were back after 45 s, within their minute, and 6 to 8 backed epochs were gone, in three runs of three.

## Cause

[The fix of LATE 15](late-15-minute-with-nobody-away.md) ended the minute early once every member of the rosters that a voter knew was back. A voter with no recent state knows only old
rosters, which need not list the holders. A round at rest (`lack`, in `crates/protocol/src/peer/startup.rs`) has always had the same flaw.

## Fix

A running round ends the minute early only if the voter has had a tip that holds the backed seal, or is within one update of the anchored head.

That did not help a round at rest. The same rule there made a sole peer with an old disk wait a minute for nobody (`lab fuzz --seeds 999990 --one-state`). So an anchor now names
the holders in its head's roster that are not voters, and those count as away whatever roster a voter knows. If backed epochs are at stake, the wait [has no limit](lost-19-backed-epochs-given-up.md).

## Tests

`a_holder_without_a_vote_has_its_minute_beside_a_sleeper`, in `crates/protocol/tests/hostile/blackouts.rs`, and `a_holder_without_a_vote_has_its_minute_though_the_voters_know_no_roster_that_lists_it` failed before. The tester's case now holds.

## Cost

Voters whose states are all old or damaged wait the whole minute beside a sleeper, as they did before LATE 15 was fixed.
An anchor grows by a byte, and by 32 for each such holder, so messages and vote files have a new format.
