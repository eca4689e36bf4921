# TCP or QUIC, and the kernel's links against the emulated ones

The design guessed that TCP costs less CPU. QUIC might still have won: it sets up faster and recovers from loss better,
and a round is many short bursts into full home uplinks. The lab's links carry streams and lose no packet, so they could
not decide this. `--kernel-links` gives each peer a namespace behind an nftables NAT, a token bucket with a 120 ms queue
each way, and real latency ([docs/networks.md](../docs/networks.md)). The quickest round trips that the sockets saw were
within 1 ms of the 40, 70 and 140 ms asked for.

    swarmstep lab run scenarios/links/street.toml --kernel-links --out DIR

That is 14 peers with village's mix of links, 50 MB, staleness 0 and no faults, for 150 s: five or six epochs. The two
sides of each comparison ran at the same time, three times with the same seed. Other work kept all 32 cores busy (load
average 60 to 150), which may count against whichever needs more CPU.

## The transports

At 4e06a15, where `SWARMSTEP_QUIC=1` puts libp2p-quic with its defaults in place of TCP, Noise and yamux. Both use Cubic.

| | epochs an hour | epoch, s: median / longest | CPU s a peer and epoch: median / most | peak MB: median / most | sent, in gradients |
| --- | --- | --- | --- | --- | --- |
| TCP | 131 | 27.4 / 28.7 | 0.95 / 3.35 | 221 / 508 | 1.83 |
| | 139 | 25.7 / 28.7 | 1.26 / 4.06 | 220 / 505 | 1.91 |
| | 130 | 27.5 / 28.7 | 0.89 / 2.94 | 220 / 506 | 1.81 |
| QUIC | 125 | 28.8 / 31.9 | 1.64 / 4.64 | 227 / 526 | 1.77 |
| | 121 | 28.9 / 37.4 | 1.91 / 5.53 | 224 / 538 | 1.80 |
| | 128 | 28.6 / 31.0 | 1.54 / 4.32 | 225 / 532 | 1.79 |

**TCP stays**, and 1508a49 took QUIC out. In each pair TCP closed more epochs (by 2 to 15%) and had the shorter longest
one, and QUIC's median peer needed 1.5 to 1.7 times the CPU. QUIC sent 1 to 6% fewer bytes. Not tried: tuning QUIC, links
that lose packets at random, churn, and hole punching, which is where QUIC would have most to offer.

## How kind is the emulation?

TCP at 1706e58, with and without `--kernel-links`.

| | epochs an hour | epoch, s: median / longest | sent, in gradients | contributions offered and not counted |
| --- | --- | --- | --- | --- |
| emulated | 148, 149, 150 | 24.4 / 25.2, 24.0 / 25.5, 23.7 / 25.8 | 1.74, 1.75, 1.75 | 1 of 232 |
| the kernel's | 130, 130, 130 | 27.6 / 29.3, 28.1 / 29.4, 27.6 / 29.4 | 1.86, 1.83, 1.85 | 6 of 195 |

**The lab's rates are about 15% too high here.** Of the 3.6 s that an epoch loses, 1.6 s go before the owners hold
enough samples, 0.9 s in the second round, and 1.3 s while the proposer fetches the update. Headers and acknowledgements,
which the emulation does not carry, are 6% more bytes. The rest is probably slow start after each pause, and loss: cable
peers sent about 1% of their packets again. Neither was isolated.

**Nobody was taken for dead**: no session ended in any of the six runs. In one look at the sockets, the longest smoothed
round trip was 290 ms, far from the 3 s after which a host is given up.

In both, the three DSL peers kept in step and were never counted: 50 MB take 40 s at 10 Mbit/s.
