# WRONG 612: at a rollback, a rival list of amendments can replace the confirmed one

**Fixed.** From protocol version 3003 an order carries the confirmed list, under its signature.

## How it showed

It takes two lists that leave each other out, as two copies of the organiser's folder can sign.
A review of [the amendments](../amendments.md) found it by reading, and a test among simulated peers showed it. A peer that is cut off is given one list, and the quorum confirms the other.
That peer returns just as the run is rolled back to before both, and the run goes on under its list.

## Cause

Of two rivals, a peer takes the one in a seal that follows the anchored head (`Peer::follow_course`). After such a rollback the head has neither, so the first new seal decides.
A forced recovery from before both had the same fault, since the rival's branch is then the longest.

## Fix

The command asks the peers for the anchored seal, and names its list, or the folder's confirmed one if that has more (`Draft::amendments`). A peer that takes the order takes that list in place of any that lacks it,
and follows no branch that has a rival of it.

The plan was to sign only the list's hash. But a peer with an older list could then not tell it from a rival, and would have nothing to put in its place. The whole list is at most 36 kB, once for each order.

## Tests

`the_anchored_one_still_counts_if_the_rivals_peer_returns_at_a_rollback_to_before_both` and the two after it, in `crates/protocol/tests/hostile/amendments.rs`. Each also shows that the rival wins if the order names no list.

## What stays as it is

An order in a run of an older version names no list. Nor can one name a list that no peer in reach has anchored and the folder has never seen confirmed.
