# LATE 1860: a holder that returns just as the voters give it up costs 25 s, and its epochs

**Fixed.** Nothing saved was lost.

## How it showed

In storm 110003346, four of five voters came back from a blackout with damaged states, and waited 40 s for the fifth. That returned with three unsaved epochs, a second before they anchored a round without them.
The first answers came 27 s later, and lacked those epochs.

## Cause

The two sides yield to each other. Three voters get the holder's seals a tenth of a second before the anchor, and leave their round to fetch its state. The holder gets the anchor, and gives that state up for the quorum's branch.
So the three wait for a state that nobody has, until they start a new round.

## Fix

That of [LOST 2052](lost-2052-idle-quorum-discards-work.md): the holder stays on its branch, and the voters follow it though they have just anchored theirs.

## Test

`a_holder_that_returns_just_as_the_voters_give_it_up_keeps_its_epochs`, in `crates/lab/tests/known_issues.rs`, plays that storm. There the voters [wait longer](lost-2050-two-snapshots-of-four.md), which would hide the bug.
So it also plays the same storm with no steward and the holder 0.05 s later, which failed in the same way.
