# LATE 6: a newcomer to an old run must first check every handover

**Open.** The time to join grows with the run's age.

## How it showed

With stays of two hours there are about 96 handovers a day: 17,500 and 69 MB in half a year. A newcomer to such a run with a tiny model took 73 to 98 s from 10 Mbit/s uplinks,
31 s from 35 Mbit/s, and 227 s with 41,400 handovers. The state's download comes on top.

## Cause

A peer trusts only the charter, so it fetches the handovers from there on, 64 at a time, and checks each batch before it asks for the next. Until nearly all are in,
the swarm's seals are beyond its `epoch_limit`, and `Peer::is_better` refuses them.

## Fix

Not tried. Let an invitation name a recent handover to start from, and fetch the earlier ones afterwards.

## Tests

`a_peer_with_an_empty_disk_is_backed_before_it_has_fetched_every_handover`, in `crates/protocol/tests/hostile/known_issues.rs`, counts the anchors that come first.

## Cost

None, as nothing was changed.

## What is left

After some months, a newcomer or an emptied peer is later than the promised minute: by about a minute for each half year, on slow links. It gets in by itself.
Any order begins the log anew, so `swarmstep recover --force` ends the delay.
