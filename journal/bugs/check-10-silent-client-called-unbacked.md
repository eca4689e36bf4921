# CHECK 10: the check from outside called a peer unbacked whose client had not looked for 3 s

**Fixed.** It failed sound runs with long batches or long epochs.

## How it showed

[The check from outside](../independent-check.md#at-0e61a4b) found it at 0e61a4b. With seed 7502, `calm_brings_all_into_step` said "not backed" of all 35 peers of `stragglers`, and of five of `crowd-churn`.
These are peer 0's answers in `stragglers`, where the look at 60 s failed:

| into the calm | it told |
| --- | --- |
| 52.7, 54.1 and 56.2 s | epoch 18, backed |
| 59.1 s, after 2.9 s in `step()` | epoch 19, backed to 18 |
| 61.6 s, at the end of its batch | epoch 19, backed |

The five of `crowd-churn` have batches of up to 6 s. In both records, from 60 s on, `backed_epoch` was never more than one below `epoch`.

## Cause

A new epoch is not backed for about a second. So the rule wants a peer's last answer to be backed, or else one in the last 3 s. But the client read `backed` only after a step and at the end of a batch, and either can take longer than that.

## Fix

The client looks more often, and the limit stays. Once a batch has lasted a second, it reads `backed` every 0.3 s. Once a `step()` has, another thread reads the status as often, since only that may be read then.
Such a look counts only if the status calls the client's own epoch backed, and the step ends within the calm: a review found that a swarm which hung late in a calm passed otherwise. Quicker clients do and record what they did, so a loop that [never sees `backed`](late-17-backed-false-for-seconds.md) still fails.

## Tests

Two in `python/tests/test_outside.py` failed before. `test_a_client_goes_on_looking_…` holds the client to it. In `test_a_client_that_waited_in_a_step_…` a peer is still blamed if its status was not backed, was read over 3 s ago,
was of a rival branch, or was not read.

Both cases were played again, once, with that seed and the same build, and passed every check. With the new looks taken out of those records, the rule blames 35 peers and 3.

## Cost

A read of `backed` can wait for two seconds, and so can now end a long batch that much later. The old records lack the new looks, and still fail. [The change is listed](../changed-tests.md).
