# LATE 1860: a holder that returns just as the voters give it up costs 25 s, and its epochs

**Open.** Nothing saved is lost.

## How it showed

In storm 110003346, four of five voters came back from a blackout with damaged states, and waited 40 s for the fifth. That returned with three unsaved epochs, a second before they anchored a round without them.
The first answers came 27 s later, and lacked those epochs.

## Cause

The two sides yield to each other. Three voters get the holder's seals a tenth of a second before the anchor, and leave their round to fetch its state. The holder gets the anchor, and gives that state up for the quorum's branch.
So the three wait for a state that nobody has, until they start a new round.

## Fix

Not tried. A voter that has precommitted could finish that anchor before it takes a longer branch.

## Test

`a_holder_that_returns_just_as_the_voters_give_it_up_keeps_its_epochs`, in `crates/lab/tests/known_issues.rs`, is expected to fail.
