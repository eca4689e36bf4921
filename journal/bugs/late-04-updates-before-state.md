# LATE 4: stragglers fetched updates before the state that they needed first

**Fixed.** A straggler fetches the state first, a newcomer replays no more than the state's size, and seals wait for those whom few servers starve.

## How it showed

The review of b89677d found it.
With few dialable peers on thin uplinks, three states that need 24 s took over a minute (seed 11044663). Newcomers replayed three
updates where the state was the size of one (seed 11013961).

## Cause

`Replica::fetch` wanted the updates before the state, and each new seal put another in front. `ALWAYS_REPLAYED` also applied to
peers that had told their users of no epoch.

With that mended, three sleepers were still late in one seed of ten. No chunk was sent twice. The server's uplink went on what could have waited:

- Each straggler ordered a trickle of every update beside the state, so that donors would keep it. That took a sixth of the uplink for each update.
- No seal waited for a guest in its first 15 s, so one more epoch closed, whose update took 8 s for each peer.
- The host forgot that a peer was starved for as long as the round lacked samples. One `Slow` report at the close then freed the seal, and those seeds took 90 s.

## Fix

The state goes first, while the updates since are few enough that donors still keep them. A large state is still carried band by
band. `ALWAYS_REPLAYED` applies only to a peer that has announced an epoch.

While the state's donors decline it for want of uplink, and would keep the updates through one more seal, no update is ordered. In a round with few servers, a guest that has been
starved is waited for at once. The host remembers starvation for 3 s, whether or not the round had its samples.

## Tests

`three_sleepers_get_a_state_within_the_minute`, the same `…_whatever_the_seed`, and `newcomers_do_not_replay_three_updates_…`, in `crates/lab/tests/sole_server.rs`.

## Cost

Where few servers are too busy for a newcomer, the swarm pauses for its download up to 15 s sooner.

## Attacks

| the last sleeper is in step after | seeds | median | longest | late |
| --- | --- | --- | --- | --- |
| before the three changes | 60 | 53 s | 91 s | 7 |
| remembering starvation | 100 | 53 s | 64 s | 7 |
| and no trickle | 100 | 47 s | 58 s | 0 |
| and waiting at once | 200 | 39 s | 54 s | 0 |

The seeds of the first report pass. At 3b1b7d4 the newcomers of `newcomers_do_not_replay_…` were late again, waiting for a seat. The fix of LATE 14 mended that.
Beside one server, newcomers that are slow, distant, or wiped every few seconds cost the swarm at most 8% more of its epochs than before, and none that used to catch up was left behind.
The longest epoch grew from 24 s to 34 s where four join at once. Slow or distant newcomers gave their first answer after 43 to 54 s, where it was 18 to 31 s. That was not traced, and includes
the wait for a seat ([LATE 14](late-14-first-answer-waits-for-a-seat.md)).

## What is left

A peer that is not behind still fetches the draft of a seal that is held back, ahead of the stragglers: 8 s here. Seeds that are late for other causes belong to LATE 9.
