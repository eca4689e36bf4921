# The last owner

## The problem

With [800 real peers](where-the-time-goes.md#the-fourth-questions) at 400M, five seconds seemed to pass between the groups' sums and the seal, and sound owners were replaced as collapsed. We blamed the second level.
**That guess was wrong.** Once the record had each owner's milestones, the median owner had summed 5.5 to 6 s after the last seal, and the last one 2 to 3 s later, or 7 s on a bad cluster.
From that owner's sum to the seal took about a second. Every chunk needs every group, so the whole swarm waits for one owner in 250, and it was a different one in each epoch.

To see why, a build that was not kept had fibre and cable peers log their windows, their QUIC rates and their messages by kind, every 0.4 s. 37 fibre peers were profiled too.

## What made an owner last

| seen | cause | now |
| --- | --- | --- |
| Cable uploaded at half speed for 8 s, with no queue and no loss | It had just served the last of an update to a few DSL peers, whose routers overflowed. The budget took that for its own router, and regained its rate as one flow of Cubic would | An overflow is forgotten once three times as many are being sent to |
| A link of 300 Mbit/s read as 3, and sent at 17 | Three very late chunks were taken for all that it had carried | All its bytes count |
| One read as 831, and later seemed to collapse | Three late chunks just after a prompt one began a measurement of a few milliseconds | Those are their receivers' fault |
| Sums waited behind 15 MB of a preview | It was paced by the speed last measured, and chunks that have stalled hold no window | A preview fills half a window at most |
| A late owner began to encode its next contribution, and lost seconds more | That cut is timed by when the seal usually comes | It waits until this peer's parts and sums are done |
| The same few machines were last in every epoch | They took three to five times the median's time for a step. A capacity is the best that a peer has done, so theirs looked like any other | A leader tells an owner how late it is, and that one claims less |
| In 10 of the 24 closes that we read, the last owner was getting its last parts by a detour | A full downlink silenced one connection for a second. The knock that should end such a detour can overtake the word that opens it, and the next knock comes 15 s later | A knock waits until the other end has opened the detour |
| Fibre's downlink was full for a second, and single connections then crawled | Cable's capacity is measured by what it has been given, so it stays low, and fibre takes the most that an owner may | In the largest groups that is 56 chunks, where it was 87 |
| A hundred shards were reset in epochs 4 to 6 | The blind first deal left cable keepers just under the load at which they are relieved | They are relieved after the first step, when there is least to lose |

The race of the knock was found by reading the code, and not seen in a log. How often an owner was over 1.2 s behind the median, in three runs:

| chunks owned | 15 to 29 | 30 to 44 | 45 to 59 | 60 to 74 | 75 to 89 |
| --- | --- | --- | --- | --- | --- |
| fibre | 1 of 46 | 3 of 228 | 14 of 379 | 43 of 593 | 35 of 310 |
| cable | 0 of 1,449 | 1 of 598 | | | |

## What it gained

**The first six remedies were timed together,** with 800 real peers at 8,192 samples and churn, on the same 200 machines and seed. It is one run of each, of nine and ten epochs, so 9% is within what two runs may differ by.
The counts are of the logged readings, and show each remedy's own effect better.

| | before | after |
| --- | --- | --- |
| epochs an hour | 317 | 345 |
| median and longest epoch, s | 9.6, 17.8 | 9.4, 14.9 |
| worth | 0.184 | 0.191 |
| uploads that counted | 96% | **92%** |
| owners and keepers replaced as collapsed | 11 | 2 |
| owners replaced as gone | 3 | **47,** of which 32 by one starved leader in one epoch |
| shards reset | 106 | 114 |
| cable uploading with a QUIC rate under 30 Mbit/s | 3.2% | 1.3% |
| readings of an uplink under a tenth of the truth; over 1.2 times it | 44; 223 | 8; 0 |
| cable, and fibre, with over 0.3 s of a preview under way | 2.6%, 1.5% | 0.9%, 1.0% |
| the median owner had summed after, s; nine in ten; the last | 6.1; 6.8; 8.0 | 5.7; 6.3; 8.2 |

So the worst epochs got better, and **the last owner was no earlier.** The last three remedies came of that run, and **have not been timed on real peers.**

On a cluster with several very slow machines, 400 peers without churn made 243 an hour before, and 207 with the first four remedies. With the fifth and the two trials below they made 264. Those runs had two to four epochs each, and show nothing but the slow machines.

## What lost

| tried | result |
| --- | --- |
| Strong owners claim 0.7 of their capacity ("Give strong owners a smaller share of a large sum") | Played only at 0.49. Cable then owned more than fibre, while fibre that had measured itself as weak kept 87 chunks |
| Encoding at a niceness of 13, not 5 | No gain that we could see. Beside a trainer that fills the cores it would take far longer |

## What stands in the way

- **Fibre's network thread** runs for two thirds of an epoch, at about 15 core-seconds a GB. The kernel is 22% of that, noq 20%, allocation 12% and the protocol 8%. The largest function is the allocator's, with 7%.
- **Fibre's uplink** is full for 65% of an epoch, with its own upload and the update for those who cannot be dialled. So even with no late owner an epoch would take about 7 s.
- **A slow machine costs an epoch or two before it claims less,** and again when it has been forgiven. An owner that was late for one bad connection is cut just as hard.
- **The simulator has none of these causes.** Its machines are alike, and its links lose nothing when they are full. Its too kind stage is therefore the last owner's sum. We left its costs alone, since a fitted delay would only hide that.

## Two fault tests that took another course

Neither was changed.

- `garble` must make one epoch of a closed run last twice the usual, which is about 15 s. On its seed the longest fell from 17.1 to 15.0 s with these changes, and to 12.9 s with the mended stalls too, so **the test failed.**
  On seeds 1 to 6 it was 13.0 to 23.8 s before, and 14.4 to 34.2 s after. So the attack does as much harm as it did, and one seed does not show that reliably.
- LATE 1762's storm broke promise 4 in version 3003: an epoch that began in the cut was still open after 120 s, as rounds restarted. It passes together with the mended stalls. We did not trace why it had failed.
