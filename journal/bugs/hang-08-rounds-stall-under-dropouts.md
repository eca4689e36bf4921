# HANG 8: while many peers keep dropping out, a round lasts for minutes

**Open.** With a tenth of a large swarm briefly away at any moment, epochs can take twenty times as long, or stop until it ends.

## How it showed

In the simulator, nine of 800 peers a second slept for 6 s or were cut off for 20. Epochs of 16 s became 112 to 312 s, and the last ended only after the faults.
The checker passes such a run: look at the longest epoch.

## Cause

All second-round owners, some fifty, must be whole at one instant, and the groups offer barely more than the target. Each owner that is lost takes the count back to 0. The round then decays:

- A bar (`Relief::bar`, `Owner::is_relieved`) lasts for the round, until most groups have one owner left, often on DSL.
- `GroupHost::reduce` names a new set for each arrival. Honest senders pass `MAX_SUMS_PER_SENDER` and are refused as malformed, and their receivers are barred as stuck.
- `SwarmHost::turnout` starts its 25 s again whenever the outlook goes back to `Due`, so the round is never given up.

## Fix

These were tried at b89677d, alone or in pairs, and left the longest epoch at 187 to 300 s: no cap on sums, letting the barred own again, regrouping after 25 s, naming a set at most every 2 s,
and aiming 60% higher. Evicting a sender's oldest unnamed sum, in place of refusing its newest, is right anyway.

A *storm mode* brought it to 40 to 58 s at 800 peers, and 200 storms passed. The swarm's host declares it for the rest of the round when second-round owners have vanished twice in 20 s. Then:

- only max(3, groups / 6) peers own in the second round, those that already do and then the strongest; groups deal among their three strongest;
- an owner is relieved only by an explicit bar, bars for anything but forgery lapse after 10 s, and nobody is barred for a collapsed link;
- once the target is offered, every group is asked for everything, and names a set at most every 2 s;
- the forecast aims at 125% of the target, and at 25 points more, up to 200%, after each 5 s with no set.

It must be declared only if so few owners can upload the groups' and deciders' updates in 8 s: without that test an epoch of cable-town went from 90 to 288 s. So it does nothing for thin uplinks or at 400M,
and it was never run on real processes or against the tests. It is not in the tree. Single runs differ threefold, so compare several seeds.

## Tests

`a_round_ends_within_a_minute_though_peers_keep_dropping_out`, in `crates/lab/tests/known_issues.rs`: 80 peers, with a larger share away.
The full size is `outside/bugs/hang_08_tenth_away.toml`.

## Cost

None, as nothing was changed.

## What is left

Training slows or stands still for as long as the dropouts go on, and resumes by itself. No wrong answer or lost data was seen. Ask volunteers on failing links to stay out until those are mended.
