# LATE 54: three fuzz seeds wait for over a minute, and are not traced

**Open.** They may be known bugs, or up to three new ones.

## How it showed

The fuzzer found them at 2d15504, among seeds 160000000..160004000. Each breaks promise 4, and fails in the same way at 0e61a4b.

| seed | added | the checker said |
| --- | --- | --- |
| 160001220 | all five kinds of disk fault | waits for quorum without cause, 88.3 s after any churn |
| 160002956 | all five kinds of disk fault | waits for voters without cause, 142.5 s after any churn |
| 160003809 | none | waits for newer_state without cause, 60.4 s after any churn |

## Tests

**No test reproduces it.** The seeds show it at 5a969e5. Any change to the protocol moves a seed.

## What is left

All of it. No cause has been looked for, and we do not know whether these waits end.
