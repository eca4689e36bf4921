# LATE 2268: two new storms miss the minute

**Open.** Nothing is lost. Neither was traced.

## How it showed

Of fuzz seeds 93000000..93000400, four leave a trainer out ([LATE 2111](late-2111-the-same-trainer-is-always-late.md)), and two break promise 4:

| seed | peers | what happens |
| --- | --- | --- |
| 93000014 | 5 | A peer behind a router is two epochs behind, 94 s after the last fault |
| 93000116 | 34 | A peer still waits for a seat after 60.2 s |

## Cause

Both pass on ed69aff3. They also pass if a lone straggler's chunk leaves its donor's window by the clock, as those of several do ([sharing an uplink](../sharing-an-uplink.md)), and then no other of the 400 breaks promise 4.
But that breaks `a_friend_who_left_early_replays_the_evening_and_downloads_no_state`. The rule changes the timing of many storms, so two of 400 may be chance.

## Tests

The last two in `crates/lab/tests/known_issues.rs` are expected failures.
