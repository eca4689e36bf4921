# Finding the swarm when no known address is alive

## The problem

The few peers that an invitation names were a central server ([LATE 1](bugs/late-01-named-peers-are-a-server.md)). In `scenarios/founders-gone.toml` they leave, and none of 30 newcomers got in.
When everybody then moved at once, the swarm never met again. The target was a minute for both, with no server of ours, and no member able to hide the others.

The least that is possible is one lookup, a dial and the state's download: a few seconds. When everybody has moved, a write must come first.

## Where to meet

BitTorrent's DHT is the one large directory that needs no account, and the `mainline` crate speaks it. The first three rows are from a trial on 200 private nodes.

| option | result |
| --- | --- |
| announcements under one topic | A writer with 600 node ids left 4 of 30 honest addresses to the median reader, and none to the worst |
| a record under one shared key | One write with the highest version number blocks it |
| a record under each peer's own key | Cannot be spoiled, but a newcomer knows only the keys of those who have gone |
| **eight keys from the organiser's, of which each invitation holds one** | Chosen. A member spoils one record, and a newcomer knows all eight public keys |

The keys add 289 bytes to an invitation. That they are there also tells a newcomer, which has no charter yet, that the run uses the DHT.
A name's record follows from a hash, so that a backup of the organiser's folder gives the same. The price is that two volunteers share one with a chance of one in eight.

A write reads the record and puts its addresses first. Of two at once one is lost, which is harmless while the winner is alive. So a writer names three others too, and writes again when one of them goes.

A peer learns its address by being called back, so after everybody has moved nobody has one to write. It then writes the IP address that the DHT sees.
Most such guesses are behind NATs, so they have a list of their own, and a peer that knows itself undialable makes none.

The client lasts for one visit. The library turns one that has run for 15 minutes into a server, which no volunteer agreed to.

## A wrong guess: that finding is the slow part

At first a peer asked only once its round was given up, 16 s after the move, and went on alone 3 s later as it always had. With 2 dialable peers and 12 behind NATs, all moving at once,
5 of 30 simulated seeds broke promise 4. In the one that was traced in full, the peers had met after 33 s. But each had sealed an epoch alone by then, and merging fourteen branches took 29 s more.

Now a peer asks as soon as its round has been quiet for 6.5 s, and searches for 25 s before it goes on alone. Then none of those 30 seeds failed. The two changes were not measured apart.
The cost is that a peer that really is the last one trains up to 19 s later.

One of 100 more seeds failed. The round's leader heard itself, took its round for lively for 20 s, and then three lookups in a row missed the one fresh record.
A round of one no longer counts as company. That seed now passes, and so do the first 30 and 30 new ones.

## Another: that a few can ask for all

To spare the DHT, only about 32 peers of a roster took each turn to ask. After everybody had moved, 15 of 60 peers behind NATs drew no turn in time, and nobody can dial those.
Both real runs of that version broke promise 4 by a second or two, for one peer. Now a peer that has found nobody always asks. By itself that took seed 5202 from 59 s to 31.

## founders-gone

`swarmstep lab sim` and `lab run` on `scenarios/founders-gone.toml`. The times are seconds from the event until every online peer has told one and the same new seal.
From the fourth row on, a peer that has found nobody always asks. The real runs shared 32 cores with other work, at loads that passed 130, and 240 in the last. The lab said of each that the machine set the pace.

| | 30 newcomers | all 71 move | 15 return | all 86 move | epochs an hour | violations |
| --- | --- | --- | --- | --- | --- | --- |
| simulated with no rendezvous, seed 4101 | never | | | never | 166 | 0, and 130 excuses |
| real, first version | 14 | 42 | 15 | 62 | 327 | 1 |
| real, asking sooner | 13 | 54 | 17 | 63 | 326 | 1 |
| real, and with QUIC | 42 | 39 | 60 | 42 | 201 | 2 |
| simulated, seed 5202 | 18 | 30 | 15 | 31 | 334 | 0 |
| simulated, new seed 6301 | 14 | 29 | 9 | 25 | 346 | 0 |
| 6302 | 20 | 36 | 14 | 30 | 355 | 0 |
| 6303 | 24 | 32 | 18 | 27 | 361 | 0 |
| simulated, with the leader's fix, new seed 7401 | 22 | 56 | 12 | 28 | 341 | 0 |
| 7402 | 17 | 26 | 10 | 29 | 341 | 0 |
| 7403 | 22 | 33 | 10 | 34 | 350 | 0 |

None of those real runs passed. In the last, the two who were blamed had found the swarm in 3 s without the DHT, and then waited for an anchor until 60.0 s. Why that was late was not traced.

## What is untried

The public DHT: its delays, how long it keeps a record, and the traffic. IPv6. A router whose outside port is not the peer's own, for which the guess is wrong. The simulator charges no bytes for lookups.

A fourth run of founders-gone on real processes, with the final code on an overloaded machine, let the newcomers in within 45 s, and took 68, 30 and 65 s for the three later moves. One peer broke promise 4, which is not traced.

A fifth real run, at aca1f257 on eight shared cores, passed with no violation and 253 epochs an hour. After each move of everybody, one roster had all peers again within 22 s. The machine still set the pace, and the longest epoch took 70 s.
