# HOLE 2: a member that asks and does not read fills a peer's memory

**Narrowed.** All the machines of one invitation share one allowance of connections and of queued messages; what a round keeps for a seated machine is not part of it.

## How it showed

Twelve connections of one invitation sent 7 MB of questions and read no answers. The peer grew by 940 MB, beside a model of 1 kB.

## Cause

The queue's limit, 64 MB and two states, was for each link, and one invitation could have all 1,536 links. Messages that were half
read, of up to 16 MB each, had no limit but the number of links either.

## Fix

`crates/node/src/net/allowance.rs`. For each invitation a peer allows

| | at most | beyond that |
| --- | --- | --- |
| connections | 128 | the next is closed |
| messages that wait to be sent | 64 MB | the link that would exceed it is closed |
| the same with their chunks | 64 MB more than two states or 1 GB, whichever is less | the same |
| messages of over 64 kB that are being read | 32 MB | the next waits |

## Tests

`crates/node/src/net/tests/allowance.rs`, one for each row. All four failed before.

## Cost

One invitation should run no more than about a hundred machines, since they may all turn to one host at once. A machine that does
not read can get its invitation's other machines hung up on. The multiplexer's own buffers, up to about 5 MB for each connection, come on
top, and so does each further invitation that an attacker holds.

## Attacks

The first reproduction passes. Three other ways to fill a peer's memory were found, and closed. Each has a test that failed before.

- The multiplexer kept four frames of 1 MB for each of 66 streams that nobody read: 277 MB for one connection. A frame of over 16 kB, which no honest peer
  sends, now ends the connection (`crates/node/src/net/short_frames.rs`).
- Orders for chunks that each claimed to be worth more than the last were all queued: 500 short messages left 7 MB. One asker now has 256 in a queue at most.
- A holder could have all of another's checkpoints read into memory at once. It is now served what is anchored, the two newest, and one older at a time.

The last two tests are in `crates/protocol/tests/hostile/appetites.rs`.

The fix itself brought a bug, which showed as a test that timed out once. A peer that was dialled has no allowance until it answers. If this peer's own address changed
just then, the news found no room and closed the link, and that address was never dialled again. Signals before the hello now need no room:
`a_dial_that_has_no_allowance_yet_outlives_a_change_of_this_peers_address`, which failed before.

## What is left

Until a round ends, its hosts keep what each seated machine has offered, within limits that are for a machine and not for an invitation. One check-in of
under 8 MB can leave 29 MB, and receipts and parts come on top. So a member that seats a hundred machines and uploads 800 MB within one round can take 3 GB of a host.
It must be in the roster for that, where the organiser can see it and revoke it.
The expected failure is `what_a_host_keeps_for_seated_machines_is_within_one_invitations_allowance`.
