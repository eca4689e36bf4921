# HOLE 2: a member that asks and does not read fills a peer's memory

**Fixed.** All the machines of one invitation share one allowance of connections and of memory.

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
not read can get its invitation's other machines hung up on. The multiplexer's own buffers, a few MB for each connection, come on
top, and so does each further invitation that an attacker holds.
