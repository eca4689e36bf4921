# Hole punching: serving and summing from behind a NAT

## The problem

On lexicon-400m-behind-nat a tenth of the peers can be dialled, and they did all the summing and nearly all the serving: 101 epochs an hour at 200 online.
A group of 32 has on average 0.8 dialable fibre lines and 7.2 undialable ones, which were almost idle.

| a group's work in an epoch | MB | on its dialable links, s | in a group with no dialable fibre |
| --- | --- | --- | --- |
| taking in the contributions | 1,470 | 12 | 13 |
| sending its sum | 150 | 4 | 11 or more, and everybody waits for it |
| serving the step | 610 | 16 | 46 |

Compute allows an epoch every 15 s.

## Serving is easy, and summing is not

Only 70% of pairs can be joined. That is plenty for serving, since any few sources will do. But an owner must be reached by every member, and 0.7^28 is one in 20,000.

| design | why not, or why |
| --- | --- |
| Own chunks if the whole group happens to reach you | Works only where nearly every pair can be joined. It is what the chosen design does with one group |
| Relay the parts that cannot go directly | Three tenths of a punched owner's input would cross two more links. Not built |
| Larger groups, each with a dialable fibre line | Leaves the 12 s on the dialable downlinks. Not built |
| **Seat each peer where it reaches every undialable owner** | With three such hubs it fits a third of the groups, so one of twelve fits with a chance of 99.3% |

The seating is a bipartite matching. `types/hubs.rs` adds one hub at a time, to the group with the least uplink, and moves each member that misses it along a shortest ring of exchanges. If there is none, that
nominee is no hub. So peers that can punch nothing end up in the groups that need hubs least, with no rule for it. In `tests/hubs.rs`, with two arrivals a round, every group has 3 or 4 fibre owners at 800 peers, and 2 to 4 at 200. Before, five of 25 had none.

It needs many groups. With three, some peer nearly always misses a hub of each, and one group goes without.

The hub's flag is a spare bit of the roster's group number, so stored seals keep their bytes. Without the flag a leader would learn of its hubs only from the last check-in, after uploads have begun.

## The punch

The introducer tells each end where it sees the other's UDP, which is not always the port of its TCP. Both dial, and the lower key's dial becomes the connection.
libp2p's DCUtR needs a relay and its own QUIC, whose controller cannot be changed, and iroh needs two more ports on an introducer. An earlier trial outside this repository found that neither punched more.

The simulator charges the introductions and a three-round-trip handshake. It does not charge the repeated packets of a punch that fails. A killed peer's punched connections fall silent there, as they really do.

## Simulated

SIMULATED

## Real peers

REAL

Not tried: real routers, IPv6, and predicting the ports of a symmetric NAT.
