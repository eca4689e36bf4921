# CHECK 100: the lab's checker blames sound peers, or ends a run with a fork open

**Open.** No fix has been tried.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
Seven failing seeds of twelve were the lab's own fault. Behind three of them, saved or backed epochs really were lost, by LOST 7 and LOST 19.

## Cause

The checker compares numbers and not seals after a skip. It grants time after a wait only if nobody was running, and takes a voter that was off for one that ran.
The lab's organiser recovers only once. The expected failure shows the first of these.

## Tests

One test is expected to fail: `a_peer_is_not_blamed_for_taking_a_skip_a_moment_after_the_others`.

## What is left

Mend each rule as strictly as it is now, and have somebody else check that.
