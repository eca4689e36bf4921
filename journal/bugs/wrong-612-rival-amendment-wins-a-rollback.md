# WRONG 612: at a rollback, a rival list of amendments can replace the confirmed one

**Open.** It takes two lists that leave each other out, as two copies of the organiser's folder can sign.

## How it showed

A review of [the amendments](../amendments.md) found it by reading, and a test among simulated peers shows it. A peer that is cut off is given one list, and the quorum confirms the other.
That peer returns just as the run is rolled back to before both, and the run goes on under its list. `amend` then shows what is left out.

## Cause

Of two rivals, a peer takes the one in a seal that follows the anchored head (`Peer::follow_course`). After such a rollback the head has neither, so the first new seal decides.

## Tests

`the_anchored_one_still_counts_if_the_rivals_peer_returns_at_a_rollback_to_before_both`, in `crates/protocol/tests/hostile/amendments.rs`, is expected to fail.

## What is left

No fix was built. The order would have to name its list, which changes what is signed, stored and sent. A returning peer cannot just forget its list, since after a forced recovery that may be the only copy of a confirmed one.
