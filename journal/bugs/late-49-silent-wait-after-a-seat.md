# LATE 49: a peer that had a seat in an anchored round could wait a minute without saying why

**Fixed.** Only what the peer said was wrong.

## How it showed

The fuzzer found it, with seed 100006359 at 4fb538e: "has not caught up, and does not say why". Ten of eleven peers were killed. Nine came back for good, and three of those had seats in the survivor's round.
With the others' votes that round was anchored. The survivor restarted before any of the nine had answered, so all ten mustered as peers that have just started.
Seven said that they waited for the absent voter. The three named no wait for 61 s.

The fix for [LATE 30](late-30-minute-begins-anew-after-an-order.md) brought the silence, in aa6381d. That is read from the code: the nearest commits that were run are 0c8a5b6 and 69f08a4.
The wait itself is older: it is [the minute after a blackout](no-complete-fix.md).

| | peers that name no wait | first answer |
| --- | --- | --- |
| the seed at 0c8a5b6 | none that the checker blames | at 221 s from the launch |
| the seed at 929f8dd | three | at 222 s |
| the test's 20 plays at 0c8a5b6 | in none | 63 to 68 s after the survivor's restart |
| the same at 929f8dd | in three | 63 to 70 s after it |

## Cause

A peer does not wait for absent voters if the newest anchor names a round in which it has had a seat (`has_met` in `peer/startup.rs`). The rule takes it that such peers are a quorum, and go on.
But guests vote too, so the seated may be few. The guests each withhold their vote for a minute, and no anchor begins the new round.

For the seated, `lack` then finds nothing lacking. `hold_first_answer` names a wait only for a peer that has joined a running round, so it named none either.

## Fix

In `peer/startup.rs`, such a peer counts the voters that have seats in both rounds, with no restart between. If they are no quorum, it names what the others wait for: `voters` or `newer_state`. When it votes has not changed.

Letting the guests that signed the anchor skip their minute too would end the wait itself. That was not tried, since it changes when voters vote.

## Tests

`peers_that_were_seated_in_an_anchored_round_say_why_they_wait_after_its_last_running_peer_has_restarted`, now in `crates/lab/tests/first_answers.rs`, was the expected failure.
The seed passes. Its trace is the same as at 0e61a4b but for the waits that are named.

## Attacks

A tester, at c20566d, restarted the last of eleven peers at four timings, and every waiting peer said `voters`. So did 0e61a4b, so the bug itself has not been shown on real processes.

## Cost

None is known.
