# Why real links were slower than the lab's

Two figures were unexplained: [the kernel's links](tcp-or-quic.md) were 13% slower than the emulated ones, and real deciders
took 3.5 s to fetch an update that simulated ones fetched in 1.6 s. We logged every order, chunk and acknowledgement.

Others shared the 32-core machine, and up to four of these swarms ran at once. A * marks a run in which the lab said that the
machine had set the pace.

## The deciders: yamux's window

Nine tenths of the update came in under 2 s. The rest came from one or two owners, **one chunk every 0.3 s**, though they had
handed over all of it long before. That is yamux's first window, 256 KiB, once in a round trip through two full routers. The
window grows only if half of it is used within twice the round trip *that yamux last timed*, which was the idle 60 ms. Our
[earlier measurement](transport.md) had no queue in it, so there it grew.

libp2p has no setting for that window. So the node now uses mplex, which leaves flow control to TCP (ab84bed).

| death-mid-round with 64 peers and no deaths | fetching, s |
| --- | --- |
| yamux | 3.7, 2.6 |
| mplex | 2.0* |
| simulated, where a step takes no time | 1.5 |

The one run of the whole scenario since, with a load average above 100, gave 5.5 s* and settles nothing. A cold connection
of 300 Mbit/s and 150 ms now carries its first 10 MB at 189 Mbit/s, where it was 81.

The price: libp2p prefers yamux, because with mplex one unread stream stops the whole connection. We have one stream that
matters, so we want just that, but a dropped stream must be drained (`net/muxer.rs`), and a closed connection no longer
tells its streams (`net/link.rs`). The median peer's CPU is as it was, 0.76 s an epoch. The benchmark of a gigabyte gave 3.2 s
against 2.0 s, at a load average of 160 against 20; it should be repeated on a quiet machine.

## The kernel's links

mplex did nothing for these. At staleness 1 their epoch was the time for cable to get the update (7 s) and then upload (15 s).
Cable stopped computing up to 3 s too soon, on a speed that was read over two seconds and was a tenth too low. Fibre stopped
too late, since slow start is a quarter of its upload.

| forty peers, staleness 1, five or six epochs each | epochs an hour | fetching, s |
| --- | --- | --- |
| yamux | 164* | 3.9 |
| mplex | 162*, 163* | 3.4, 3.4 |
| mplex and BBR | 165* | 4.0 |
| mplex; deciders order little from weak owners (284ad8d); uploads are foretold by the last two (d23cf92) | 169* | 2.6 |
| the same, with 200 ms more in the uplink's window | 166* | 3.2 |
| the same, with no slow start after a rest (a sysctl) | 173, with a longest epoch of 28 s | 3.5 |

Runs meant to tell the two changes apart had a saturated machine: 130* with neither, 139* with either. In the simulator the
first takes 0.2 s off the fetch here, and together they move village and death-mid-round by under 1%, but for one run that
lost 3% to a death in mid-close.

At 1085dbe, each pair at the same time:

    swarmstep lab run bench/versus/forty.toml --out DIR --set seed=N --set run.staleness=S [--kernel-links]

| staleness | seed | the kernel's, epochs an hour | emulated | difference | simulated | median epoch, s: kernel's, emulated |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 | 167.4 | 178.8 | -6.4% | 180.1 | 21.7, 20.2 |
| 1 | 101 | 158.1 | 168.4 | -6.1% | 168.1 | 22.0, 21.6 |
| 1 | 102 | 155.0* | 167.3* | -7.4% | 181.8 | 21.4, 20.3 |
| 0 | 2 | 96.3* | 100.7* | -4.4% | 108.9 | 36.7, 34.5 |
| 0 | 101 | 71.2* | 56.0* | meaningless: the cores were full throughout | 102.3 | 47.1, 47.7 |

Seed 2 is the one that we tuned on. Against the simulator the two unstarred runs are 6 and 7% slower, and the starred ones 12% or more. Headers take 4.4%
of a link, and the emulator and the simulator still leave them out. Cable's upload takes about 13 s against 11.7 s, and
the update reaches cable behind a NAT 1.5 s later.

[Repeated on a quiet machine](figures-of-0.1.md#emulated-links-and-the-kernels), the difference was 4 to 6% at staleness 1 and 5 to 9% at 0.

## Lines that lose packets

The same swarm at staleness 1, with `--loss-percent 1`: each way, packets of 1,500 bytes, round trips of 40 to 240 ms.

| | epochs an hour |
| --- | --- |
| BBR (`--allow-bbr`) | 97* and 134* on drafts, 93* at 1085dbe |
| Cubic, at 1085dbe | **no epoch at all** in three runs of 3 to 6 minutes |

So the node asks for BBR (312c2ca). Linux grants that to root, or where the administrator allows it. Everyone else has
Cubic. The rig holds its programs to Cubic unless told otherwise.

With Cubic a fibre peer sent 0.5 MB/s in all. Its window, sized by the speed seen, shrank to three chunks and left most
connections idle. We tried doubling it for as long as more arrived (b2ddcdf). That reached 2.2 MB/s, but members then found
one owner after another too slow, until cable and DSL owned everything, and the first upload took 195 s. Taken out in 1085dbe.

### Training with Cubic after all

We guessed that the `stuck` complaints were the rest of the fault. But the record showed mostly `collapsed`: a speed read from
a few chunks dips four to eight times for some seconds. A replacement late in a round cost about 20 s, and a relieved host resigns.
Also, up to nine chunks lay on one slow connection, with its messages behind them. So now (1f3d4dd):

- The window is doubled while more arrives, up to 24 chunks, with two at most on each connection.
- An owner must seem slow for as long as the median one needs for 24 chunks, less 1.5 s and at most 8 s. At 35 Mbit/s that is
  no time. Once a third of the owners are replaced, it is three times as long.

One run each, on seed 2, at load averages of 20 to 150. The drafts are not in the history, and `--online 28` gives the smaller swarm.

| Cubic, 1% loss | peers | epochs closed at, s | owners replaced |
| --- | --- | --- | --- |
| before | 28 | none in 372 | 21 |
| the wider window, and fewer complaints; two runs | 28 | 217, 242 and then only musters until 304; none in 177 | over 30 in each |
| and two chunks a connection | 28 | 216, 292, 406 | 11 |
| and the doubt | 28 | 166, 253 | 9 in 317 s |
| as it is, without the rules for fewer complaints | 28 | 181, 261, 369* | 9 in 369 s |
| as it is | 40 | 137, 212, 275, 348: 56 an hour | 1, on the quietest machine |

| simulated, no loss: mean epochs an hour | seeds | before | after |
| --- | --- | --- | --- |
| village | 1 to 3 | 180.5 | 180.7 |
| death-mid-round | 1 to 3 | 248.1 | 248.1 |
| collapsing-links | 1 to 6 | 160.1 | 166.8 |
| evening-rush | 1 to 24 | 128.9 | 130.9 |

Evening-rush ranges from 102 to 154, so neither gain means much; its first six seeds gave 133 and 130. A draft that called an
owner collapsed only far below the *others'* speed lost there, with 125 against 140 on six seeds.

**Loss still makes an epoch three to five times as long**, and on a loaded machine owners are still replaced wrongly. The doubt does nothing for
[busy machines on quick links](collapsing-links.md#links-that-only-seem-to-collapse). Not built: several connections to each
owner, or QUIC with BBR, which needs no kernel's leave. Not tried: more loss, faults or codecs under loss, several groups, and
one lossy line among good ones. The simulator loses no packets, so only unit tests guard this.
