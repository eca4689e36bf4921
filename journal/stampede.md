# The stampede

scenarios/stampede.toml: 1,000 equal peers on 20 Mbit uplinks. As real processes it closed 145 to 150 epochs an hour at
staleness 0, and the busiest peer had 2,306 DHT requests in a second against the median's 71. Groups were even and nobody
went without one, so the trouble was elsewhere. We logged every message of a simulated run by kind, sender and second.

## What the log showed

- **The seal.** It was 172 kB on average, and the swarm key's host queued 12.9 MB of it in one second: 5 s of its uplink,
  on every epoch's path. The proposal to six deciders was another 0.9 MB.
- **Reports at every change.** Owners and groups reported each arrival, 50 ms apart: 581 tallies in one second at the swarm
  key's host, and about 230 check-ins at a group's. One peer was sometimes both.
- **The start.** 800 peers enlisted with one lobby host every 0.7 s, and sent their first Kademlia requests to the
  invitation's four peers, 700 a second each. Real processes count the start in `dht_requests_per_s`. The simulator
  counts from the first close, which is why the two disagreed.

## What we did

1. **Seals travel as changes to their parent** (c159512, `types/seal/packed.rs`), and the swarm key's host sends them only to
   proposers and deciders. The mean fell to 21 kB, and papers from 4.1% of all bytes to 0.5%. We chose this over a tree or
   pieces, which would add hops to carry the same bytes, and built neither. It is still linear in the contributions.
2. **Reports keep to the host's means** (e48f365, `allreduce/cadence.rs`): 100 a second in all, more for a strong uplink, with
   vouchers and receipts sent at once. The swarm key's host no longer hosts a group too.
3. **Turns at the lobby** (`turns.rs`), and **Kademlia's table opens at a random moment** in a peer's first 20 s.

Simulated, seed 3, on which we tuned; `duration_s` 125 to 160, so that the mass join is in.

| | staleness 0: epochs an hour | median epoch | busiest DHT second | staleness 1: epochs an hour | busiest DHT second | first epoch |
| --- | --- | --- | --- | --- | --- | --- |
| before | 149 | 24.0 s | 466 | 249 | 549 | 31 s |
| 1 | 176 | 20.5 s | 351 | 251 | 495 | 28 s |
| 1 to 3, first try | 169 | 21.2 s | 147 | 246 | 122 | 43 s |
| 1 to 3, turns mended | | | | 249 | 174 | 35 s |

Pacing costs 0.7 s an epoch at staleness 0 on these links, and 7 s once at a muster of 800. At staleness 1 compute sets the
rate. On village, whose hosts have fibre, the median epoch was 21.2 s without it and 21.1 s with it (one run each; the
longest were 22.1 s and 25.2 s).

Simulated, on seeds that we had not used:

| | epochs an hour | epoch: median, longest | `group_imbalance` | `ungrouped_share` | DHT: median, busiest |
| --- | --- | --- | --- | --- | --- |
| staleness 0, seed 21 | 183 | 18.8 s, 21.8 s | 1.03 | 0 | 4, 179 |
| staleness 1, seed 22, `duration_s=150` | 250 | 14.5 s, 15.3 s | 1.06 | 0 | 4, 139 |
| the same again at 38d02fb | 255 | 14.5 s, 15.0 s | 1.03 | 0 | 4, 173 |

The slowest joiner took 30 s and 50 s to catch up. In an earlier run of seed 22, which we stopped, all had checked in within 8 s,
and the one that we followed was then turned away by donors that had given their ration.

## The ratio is missed in the simulator

The busiest DHT load is about 40 times the median's, not 10. Three peers in five cannot be dialled, so the median peer hosts
nothing and sends one to four check-ins a second. A host of 32 members is past ten times that before it has heard any
news. To meet it, no key could have more than about ten writers, which is three levels of hosts for 1,000 peers and a hop more on
every epoch's path. We did not build that.

With real processes the median was 64 to 71, because a peer's busiest second is its one Kademlia bootstrap, which asks
about 50 peers. If the ratio is met there, that is why. Greetings and requests for papers are not DHT requests, and are
neither counted nor paced: each of the invitation's peers still answers 800 greetings when 800 peers start together.

## The remedy taken out

    patch -p1 < crates/lab/ablations/one-shared-key.patch    # last in 5a969e5

Everybody then checks in under one key, and is in one group.

| simulated, staleness 1 | busiest DHT second, as built | with one key |
| --- | --- | --- |
| 320 peers (crates/lab/tests/crowd.rs, whose limit is 175) | 104 | 338 |
| stampede, seed 22 | 139 | 419, in the 2 s after the first close |

With one key the stampede's first epoch took 49.6 s against 34.3 s. A group of 800 is so slow to simulate that we stopped there.

At 320 peers the rate is the same either way, 360 and 364 epochs an hour.

## Real processes

The first run after this work (e48f365) shared the machine with builds, at a load of 300 to 600, and was stopped after 200 s with one
epoch closed. It says nothing of the rate, but it showed what a starved crowd does. Callers that got no answer called
again, and 2,593 requests reached one peer in a second. Hundreds gave up after 6 s and went on alone, at the start and
again when the second round stalled. The peers whose logs we read bootstrapped twice. Now a caller waits for its answer, a peer that has seen signs of a crowd
searches for 18 s, and the second bootstrap is called off.

On a quiet machine at staleness 1, 29a34dc then gave 215 epochs an hour with a longest epoch of 1.64 medians, because of
[a storm of handshakes](spreading.md#what-failed). ed3b36b gave 279 and 1.26, with a busiest DHT second of 266 against 53.

## Wrong guesses

- Turns alone made the start 15 s longer. Peers waited in the queue of a host that had since found a better one, and
  repeats went ahead of first calls. Now a host tells those who wait when it is superseded.
- After the muster, 600 peers took themselves for the lobby's host, and each looked the key up: 6,000 requests in a second.
- Joiners were slow to get papers not for want of servers. A refusal by a busy peer used up their one ask in 0.7 s.

Guests are not paced: 200 of them under the one key of a five-peer roster made 465 requests a second (five-donors).
