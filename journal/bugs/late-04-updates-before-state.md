# LATE 4: stragglers fetched updates before the state that they needed first

**Narrowed.** A straggler fetches the state first, and a newcomer replays no more than the state's size; behind one thin uplink some are still a little late.

## How it showed

With few dialable peers on thin uplinks, three states that need 24 s took over a minute (seed 11044663). Newcomers replayed three
updates where the state was the size of one (seed 11013961).

## Cause

`Replica::fetch` wanted the updates before the state, and each new seal put another in front. `ALWAYS_REPLAYED` also applied to
peers that had told their users of no epoch.

## Fix

The state goes first, while the updates since are few enough that donors still keep them. A large state is still carried band by
band. `ALWAYS_REPLAYED` applies only to a peer that has announced an epoch.

## Tests

`three_sleepers_get_a_state_within_the_minute` and `newcomers_do_not_replay_three_updates_…` in `crates/lab/tests/sole_server.rs`, on six seeds each.

## Cost

None measured. Seeds of this kind that are late for other causes belong to LATE 9.

## Attacks

The three sleepers have little time to spare. Under seeds 7 to 46 the last of them took from 43 to 62 s, and in five of the forty it was up to 2.2 s over
the minute (7, 18, 19, 20 and 26). Why was not traced.

## What is left

Several stragglers that share one thin uplink can miss the minute by a few seconds. They catch up by themselves. The expected failure is
`three_sleepers_get_a_state_within_the_minute_whatever_the_seed`.
