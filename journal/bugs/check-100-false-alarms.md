# CHECK 100: the lab's checker blames sound peers, or ends a run with a fork open

**Fixed.** Three rules no longer blame sound peers, and the lab's organiser ends a fork before the run ends. That is shown by unit tests and by one forked seed: the other seeds' records were not judged again. [Another model has checked these changes](../changed-tests.md#since-aca1f257).

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
Seven failing seeds of twelve were the lab's own fault. Behind three of them, saved or backed epochs really were lost, by LOST 7 and LOST 19.

## Cause

The checker compares numbers and not seals after a skip. It grants time after a wait only if nobody was running, and takes a voter that was off for one that ran.
The lab's organiser recovers only once.

## Fix

| seed at 31daad28 | the rule now | still blamed |
| --- | --- | --- |
| `1000098000325 --one-state` | A peer may be on the parent of the newest skip for 10 s | One that stays there longer, or is further back |
| `1000098000396 --one-state` | A peer whose wait had a cause until an anchor has 10 s from then | One that waits longer, or had no cause |
| `20000094000215` | A sleeper that never had an update does not count as keeping it through a blackout | Voters that leave an update which a sleeper had |
| four that ended forked | The organiser looks once more before the end, and signs an order for a fork, also after a recovery | Such a run fails as expected, by LOST 7 |

## Tests

`a_peer_is_not_blamed_for_taking_a_skip_a_moment_after_the_others` was the expected failure. `a_peer_whose_wait_an_anchor_ends_has_ten_seconds_to_answer_though_others_were_running`
and `nor_need_it_beside_a_sleeper_that_never_had_that_update` are new. The organiser's second look has no test of its own.

## Cost

The fuzzer reads each record once more.
