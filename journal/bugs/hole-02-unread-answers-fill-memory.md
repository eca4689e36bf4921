# HOLE 2: a member that asks and does not read fills a peer's memory

**Narrowed.** All the machines of one invitation share one allowance of connections, of queued messages and of what a host keeps. The parts that an owner keeps are not part of it.
In [an open run](../two-tiers.md) a stranger has one seat and a smaller allowance.

## How it showed

The review of b89677d found it.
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

A round's host keeps, for each invitation (`crates/protocol/src/allreduce/allowance.rs`),

| | at most | beyond that |
| --- | --- | --- |
| spans of offers | 270,000, as one machine may have: 40 MB | the offer is refused |
| inputs that owners report | 262,144: 8 MB | the report counts as missing |
| lines of rolls | 32,768 | the roll is passed over |
| spans of receipts | 262,144, or the newest receipt alone | the oldest go |

## Tests

`crates/node/src/net/tests/allowance.rs`, one for each row of the first table. All four failed before.
For offers, `what_a_host_keeps_for_seated_machines_is_within_one_invitations_allowance`. The other three rows are in `crates/protocol/src/allreduce/round_leader/tests.rs`. Each fails without its limit.

## Cost

One invitation should run no more than about a hundred machines, since they may all turn to one host at once. A machine that does
not read can get its invitation's other machines hung up on. The multiplexer's own buffers, up to about 5 MB for each connection, come on
top, and so does each further invitation that an attacker holds.
Machines of one invitation in one group share the room for gaps in their samples ([HANG 1](hang-01-skipped-batches.md)).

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

Until a round ends, an owner keeps its chunks of up to 6 contributions and 32 group sums from each seated machine. A hundred honest machines of one invitation need that room too, so it has no limit for the
invitation. It is no more than the member uploads, and beside a large state most of it goes to the disk. The member must be in the roster, where the organiser can see it and revoke it.
A limit for the invitation was weighed, and not built. An owner cannot tell a false sum from a true one until the receipt comes, and a sender takes an acknowledged part for delivered. So to drop any would stall the rounds of a volunteer with many honest machines.
The expected failure is `an_owner_keeps_no_more_false_sums_for_three_machines_of_one_invitation_than_for_two`.
