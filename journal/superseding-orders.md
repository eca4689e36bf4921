# Which of two orders counts

## The problem

An order's era was its signer's clock, and the higher era won. With two copies of the organiser's folder, that let an order undo work that its signer had never
seen, in silence. Three rules for the clock were tried, and lost 35 to 65 saved epochs each ([LOST 16](bugs/lost-16-restored-organiser-undoes-an-order.md)).
No rule can work: two copies of one backup differ in nothing but their clocks.

## The decision

An order's signature covers the ids of the orders and warrants that its signer knew of. A peer takes it only if its own last one is listed. Otherwise the logs
conflict, as they do after a fork, and the organiser chooses. An era is the highest known id plus a random number up to 2^32.

| option | why not |
| --- | --- |
| A hash chain, in which each order names one parent | The peers in reach may have missed the last order. Two orders then have one parent, and the order that ends the split needs two |
| Listing only the orders that the peers in reach are on | A peer that slept through two orders would refuse the third. The model refutes it |
| Listing orders but no warrants | Voters who went on under a forgotten warrant would follow the order, and leave what they had saved. The model refutes it |
| Leaving out what the folder lists and no peer in reach has | Safer, but an order that reached one peer would split the run later, with no backup involved. The command warns, and takes `--force` |
| Peers tell visitors only the ids | A liar could invent a conflict, or the highest era. So they send the signed anchors, once for each survey |

A warrant's signature does not cover the anchor that carries it. The first version would have let a member put a genuine warrant into an anchor of an
earlier era, and so invent a conflict. A log now ignores that for every id that it knows.

## What was checked

- `finality/models/overruling.rs` explores two folders, two peers and three signatures on the real logs. Its three planted faults are each found.
- `hostile/forks.rs` splits six whole peers, with either side's era the higher. Both sides warn and keep what they saved, and one more order joins them.
- `organiser/backups.rs` does the same with the commands on real processes. The folders of 5a969e5 that hold a recovery and a rollback take a new order.

## What it costs

An order has ten bytes or fewer for each earlier order and used warrant, and lists the newest 1,024. A peer whose last one is older reports a conflict, and
takes one more order. A peer remembers a rival only until it restarts, so an order ends a split only if the other side is in reach or has been met since.
