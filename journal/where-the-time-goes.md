# Where the time goes

## The question for many machines

The main job had never run at its full size on real peers: 800 online with 400M parameters need 1.5 TB of memory, and one machine holds about fifty. A hundred real peers closed 175 epochs an hour where the simulator
closed 214, and we had only guesses why. **With 800, how long does an epoch take, in which step is the time lost, and are machines busy, in a long tail, or waiting?**

## The method

    swarmstep lab run scenarios/lexicon-400m.toml --hosts ... --usage --set duration_s=130 --set event.0.at_s=129
    swarmstep lab merge ... --out DIR && swarmstep lab time DIR

All 800 peers had the whole 1.6 GB state, with churn, on seed 13. They ran on 200 virtual machines of eight EPYC cores, so four peers shared eight cores with each other and with the tunnels between the machines.
Those took packets of up to 60,000 bytes, which spares the tunnels; QUIC's own packets were of the usual size. Links are emulated, the trainer sleeps, and its gradient is made up, by the threads that count as arithmetic.
**Each figure is of one short run,** and the machines' processors differ by up to twice. [What the columns mean](../docs/lab-formats.md#the-table-of-times).

**The limit** is the larger of two times. The peers online compute 2,178 samples a second, so 32,768 take 15.0 s and 8,192 take 3.8 s. The dialable uplinks carry 3.85 GB/s between them, and must send the step to
everybody, the groups' sums and fibre's own uploads: 4.2 s. Neither counts the processors, which at the costs that we aim for are about a third busy.

## Before: db21311a

| | first epoch | later epochs | the limit | times the limit | simulated |
| --- | --- | --- | --- | --- | --- |
| 32,768 samples, the main job | 156 s | 38 s, the only one | 15.0 s | 2.5 | 16.5 s |
| 8,192 samples | 58 s | median 21 s, longest 26 s, of four | 4.2 s | 5 | 12.9 s |

A newcomer was in step after a median 15 to 17 s, and the slowest of the fifteen after 32 s. No promise was broken, but neither run had a calm long enough to test the fourth.

### 32,768 samples

The mean epoch's phases: computing 2.5, uploading 19.6, gathering 10.8, drafting 1.7, fetching 0.6, voting 2.9 s.

| seconds after the last seal | machines | half | 90% | last | the last tenth |
| --- | --- | --- | --- | --- | --- |
| found its group | 805 | 3.0 | 5.1 | 34.8 | cable 31%, fibre-nat 23%; new or disturbed 5% |
| cut and encoded | 641 | 2.6 | 5.7 | 18.3 | old-nat 79%, dsl 7%; new or disturbed 0% |
| uploaded | 641 | 18.0 | 25.2 | 34.7 | cable-nat 46%, cable 28%; new or disturbed 0% |
| its group summed | 12 | 26.4 | 28.2 | 32.7 | fibre 100%; new or disturbed 0% |
| had the update and the seal | 800 | 39.9 | 41.4 | 45.9 | fibre-nat 26%, old-nat 26%; new or disturbed 2% |
| applied the update | 800 | 40.6 | 42.1 | 46.3 | old-nat 26%, fibre-nat 25%; new or disturbed 2% |

| % of the time, up to the 90% (and of the last tenth) | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| found its group | 11 (10) | 8 (8) | 3 (5) | 4 (4) | 3 (3) | 4 (4) | 80 (78) |
| cut and encoded | 12 (49) | 7 (5) | 2 (6) | 4 (7) | 2 (1) | 9 (46) | 79 (40) |
| uploaded | 37 (23) | 28 (25) | 12 (9) | 65 (80) | 8 (4) | 39 (24) | 13 (10) |
| its group summed | 51 (1) | 51 (26) | 10 (2) | 11 (1) | 17 (6) | 4 (0) | 26 (72) |
| had the update and the seal | 3 (8) | 30 (23) | 6 (10) | 36 (24) | 16 (11) | 0 (0) | 49 (53) |
| applied the update | 98 (96) | 15 (16) | 24 (30) | 13 (22) | 4 (6) | 12 (8) | 2 (3) |

| % of whole epochs | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting | of it in computing | of it in uploading | of it in gathering | of it in drafting | of it in fetching | of it in voting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cable | 21 | 28 | 7 | 46 | 12 | 17 | 39 | 5 | 11 | 16 | 4 | 1 | 2 |
| cable-nat | 16 | 14 | 6 | 44 | 1 | 17 | 47 | 5 | 12 | 21 | 4 | 1 | 4 |
| dsl | 15 | 12 | 6 | 49 | 8 | 16 | 43 | 5 | 9 | 22 | 4 | 1 | 1 |
| dsl-nat | 15 | 11 | 5 | 48 | 5 | 17 | 43 | 5 | 11 | 20 | 4 | 1 | 2 |
| fibre | 24 | 44 | 8 | 15 | 17 | 18 | 41 | 4 | 15 | 17 | 2 | 1 | 1 |
| fibre-nat | 17 | 15 | 6 | 13 | 0 | 17 | 68 | 5 | 27 | 26 | 4 | 1 | 4 |
| old-nat | 17 | 9 | 5 | 26 | 0 | 17 | 58 | 5 | 17 | 25 | 4 | 1 | 5 |

Every peer writes its first journal in this epoch, which is the time on disk.

### 8,192 samples

The mean epoch's phases: computing 3.9, uploading 1.8, gathering 12.7, drafting 2.1, fetching 1.8, voting 0.3 s.

| seconds after the last seal | machines | half | 90% | last | the last tenth |
| --- | --- | --- | --- | --- | --- |
| found its group | 802 | 1.7 | 3.1 | 8.3 | cable 39%, dsl 22%; new or disturbed 1% |
| cut and encoded | 151 | 3.5 | 4.6 | 6.9 | fibre-nat 39%, fibre 31%; new or disturbed 0% |
| uploaded | 151 | 9.8 | 12.6 | 13.3 | cable 36%, cable-nat 26%; new or disturbed 0% |
| its group summed | 11 | 13.0 | 15.0 | 15.4 | fibre 100%; new or disturbed 0% |
| had the update and the seal | 799 | 24.4 | 28.5 | 32.6 | dsl-nat 38%, old-nat 18%; new or disturbed 0% |
| applied the update | 799 | 24.9 | 28.9 | 33.4 | dsl-nat 33%, old-nat 18%; new or disturbed 0% |

| % of the time, up to the 90% (and of the last tenth) | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| found its group | 10 (10) | 21 (19) | 7 (11) | 28 (31) | 11 (14) | 2 (3) | 57 (52) |
| cut and encoded | 48 (50) | 22 (21) | 16 (23) | 23 (12) | 6 (4) | 11 (10) | 30 (30) |
| uploaded | 19 (16) | 31 (27) | 8 (8) | 55 (61) | 9 (7) | 10 (8) | 31 (29) |
| its group summed | 38 (27) | 71 (55) | 6 (5) | 26 (17) | 31 (20) | 2 (0) | 19 (38) |
| had the update and the seal | 14 (9) | 28 (21) | 12 (11) | 40 (33) | 14 (13) | 0 (0) | 42 (49) |
| applied the update | 98 (96) | 19 (10) | 26 (19) | 33 (20) | 3 (1) | 12 (13) | 1 (3) |

| % of whole epochs | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting | of it in computing | of it in uploading | of it in gathering | of it in drafting | of it in fetching | of it in voting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cable | 20 | 25 | 8 | 50 | 8 | 8 | 39 | 5 | 1 | 22 | 7 | 3 | 1 |
| cable-nat | 14 | 14 | 6 | 39 | 2 | 7 | 50 | 7 | 2 | 27 | 8 | 5 | 1 |
| dsl | 11 | 12 | 6 | 45 | 10 | 7 | 45 | 6 | 2 | 25 | 7 | 4 | 1 |
| dsl-nat | 10 | 10 | 5 | 37 | 9 | 7 | 51 | 7 | 3 | 28 | 7 | 5 | 1 |
| fibre | 31 | 48 | 10 | 22 | 19 | 8 | 34 | 4 | 1 | 21 | 5 | 3 | 0 |
| fibre-nat | 14 | 15 | 5 | 10 | 1 | 7 | 70 | 7 | 3 | 45 | 9 | 6 | 1 |
| old-nat | 11 | 10 | 5 | 19 | 2 | 7 | 69 | 8 | 3 | 42 | 9 | 6 | 1 |

### What it says

- **Most machines waited, for a few that were busy.** While uploads arrived, the median dialable fibre peer's network thread ran 80% of the time, and moved 300 Mbit/s both ways together, of the link's 800. That is 22 core-seconds a GB.
- **That fed itself.** Those owners took their own links for collapsed, 60 to 100 were replaced in each epoch, and their parts were sent again, to cable. So `gathering` took 11 to 13 s, and half of the optimizer's shards started from zero in every epoch.
  With 100 peers we had seen five to ten such replacements in a run, and the simulator showed none. [The fix](collapsing-links.md#busy-owners-on-800-real-peers).
- **Arithmetic starved the network.** After each seal all peers step and encode at once, and fibre's thread then waited for a core for half of the time. Members took 1.7 to 3 s to find their groups, and up to 52 owners an epoch were taken for gone.
- **The tail is the step's spreading:** 4 s from half to 90%, and 4 s more to the last, who were mostly undialable and on DSL. They waited half of that time for somebody to serve them.
- At 8,192 samples only 151 of 800 peers' uploads counted, yet cable and DSL sent for 40 to 50% of the time.

## The next questions

The round was then rebuilt, and the network and the arithmetic made cheaper, mostly by the simulator and by benchmarks of one peer. **Do 128 real peers, with packets of 1,500 bytes and a tenth killed, gain what the simulator does, and does
`trellis`, which costs twice the arithmetic, slow them?** And then, with 800: where does the time go now?

## After: 128 real peers

At 907d8b55, with `--online 128` on 43 machines of eight cores, some without AVX-512, and packets of 1,500 bytes. Each is one run of 9 to 12 epochs, where 40 were wanted. Three of them kill a tenth at 70 s, and end with 65 s of calm.

| samples | codec | a tenth killed | epochs an hour | median epoch, s | simulated, an hour | effective samples an epoch | slowest newcomer, s | core-seconds an epoch: the median peer, the busiest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32,768 | `trellis` | yes | 167 | 19.7 | 215¹ | 3,518 | 26 | 13.7, 51 |
| 32,768 | `factored` | yes | **196** | 18.4 | 214¹ | 2,813 | 62 | 9.7, 32 |
| 8,192 | `trellis` | yes | 230 | 13.4 | 430¹ | 812 | **74, which broke promise 4** | 11.8, 38 |
| 8,192 | `factored` | no | **344** | 10.0 | 464¹ | 692 | 19 | 7.5, 24 |

¹ One seed, with nobody killed. Compute allowed 224 and about 900 on the real peers, with the deaths.

**`trellis` does slow real peers,** by more than the simulator says. By [the gate's rule](trellis.md) an epoch teaches as its effective samples to the power 0.75. So at 32,768 samples it gains 18% an epoch and loses 7% in the median epoch and 15% in the rate.
That is a tie or a small gain, and it stays the default. At 8,192 it gains 13% and loses 25% in the median epoch, so `factored` wins there. `init` does not know that yet.

## After: 800 real peers, at 5ee2b927

The main job as before, now with `trellis`. Some machines lacked AVX-512, which none did before.

| | first epoch | later epochs | the limit | times the limit |
| --- | --- | --- | --- | --- |
| before | 156 s | 38 s | 15.0 s | 2.5 |
| after | 78 s | 50 s, and then three of 21 to 26 s | 15.0 s | 3.3, and then 1.5 |

The second epoch is again the worst, and worse than it was. The report counts the first three of these, which is 114 an hour; the last three are about 155. Thirteen newcomers took a median 17 s, and 35 s at most. No promise was broken.
**We meant to play 8,192 samples too, and by mistake gave the machines back before that run had closed its second epoch.** Its first took 57 s.

The mean epoch's phases: computing 6.1, uploading 11.7, gathering 9.7, drafting 1.2, fetching 1.1, voting 0.4 s.

| seconds after the last seal | machines | half | 90% | last | the last tenth |
| --- | --- | --- | --- | --- | --- |
| found its group | 803 | 0.9 | 1.8 | 20.4 | cable 22%, cable-nat 19%; new or disturbed 3% |
| cut and encoded | 520 | 2.5 | 7.9 | 9.9 | fibre-nat 52%, fibre 41%; new or disturbed 0% |
| uploaded | 520 | 13.2 | 15.3 | 19.4 | cable 36%, cable-nat 34%; new or disturbed 0% |
| its group summed | 12 | 15.7 | 19.4 | 20.4 | fibre 100%; new or disturbed 0% |
| had the update and the seal | 800 | 23.6 | 23.9 | 26.2 | dsl-nat 26%, cable-nat 20%; new or disturbed 1% |
| applied the update | 800 | 24.1 | 24.5 | 26.6 | dsl-nat 25%, cable-nat 19%; new or disturbed 1% |

| % of the time, up to the 90% (and of the last tenth) | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| found its group | 13 (13) | 16 (15) | 4 (5) | 27 (28) | 16 (17) | 1 (1) | 56 (55) |
| cut and encoded | 40 (33) | 14 (21) | 4 (5) | 10 (6) | 9 (10) | 17 (11) | 44 (50) |
| uploaded | 9 (9) | 19 (16) | 3 (3) | 91 (87) | 6 (5) | 3 (1) | 9 (14) |
| its group summed | 64 (58) | 64 (70) | 8 (7) | 28 (34) | 33 (38) | 4 (6) | 18 (16) |
| had the update and the seal | 17 (16) | 26 (18) | 7 (6) | 43 (33) | 24 (21) | 0 (0) | 38 (47) |
| applied the update | 98 (99) | 20 (14) | 17 (11) | 56 (45) | 2 (2) | 12 (15) | 1 (1) |

| % of whole epochs | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting | of it in computing | of it in uploading | of it in gathering | of it in drafting | of it in fetching | of it in voting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cable | 21 | 19 | 3 | 60 | 9 | 7 | 26 | 4 | 4 | 14 | 3 | 1 | 0 |
| cable-nat | 17 | 11 | 2 | 52 | 2 | 7 | 33 | 7 | 5 | 16 | 3 | 2 | 1 |
| dsl | 13 | 12 | 3 | 62 | 11 | 7 | 29 | 3 | 7 | 15 | 3 | 1 | 0 |
| dsl-nat | 13 | 10 | 1 | 55 | 11 | 7 | 35 | 4 | 10 | 15 | 3 | 2 | 1 |
| fibre | 34 | 46 | 7 | 24 | 23 | 8 | 32 | 7 | 13 | 11 | 1 | 0 | 0 |
| fibre-nat | 15 | 10 | 1 | 11 | 1 | 7 | 69 | 11 | 24 | 28 | 3 | 2 | 1 |
| old-nat | 14 | 8 | 2 | 19 | 2 | 7 | 64 | 9 | 19 | 28 | 4 | 3 | 1 |

### What stands in the way

- **The tail after the seal is gone.** Nine in ten have the update 0.3 s after half do, where that took 1.5 to 4 s. About ten owners were replaced as collapsed in the whole run, and the last three epochs reset 9 shards.
- **Dialable fibre does the sums, and is short of processor for them.** While groups sum, their leaders compute for 64% of the time and their network threads run as much, and the slowest group ends 4.7 s after the median one. Undialable fibre waits for 69% of an epoch.
  So the sums' work must be spread over those 120 machines, or made cheaper. The sums cost by the number of parts and not by their bytes, so coarse uploads are the dear ones.
- **Cable's uplink is full while it uploads,** at 91%, but that is only half of an epoch.
- **The second epoch takes twice the others' time.** Uploads were not enough for over 20 s, and 26 owners were taken for gone just after the first seal, while every peer wrote its first journal. It was not traced.
- **The simulator is still too kind:** with 200 online it has 16 to 17.5 s. With `core_share` it showed the false collapses, but it has no limit on a peer's cores for arithmetic beside the network.
- The machines flatter nobody: four peers share eight cores with the tunnels, and the stand-in's made-up gradient counts as arithmetic.

## The third questions

`trellis` was then rewritten to take half the arithmetic, which one machine showed on a few peers. One machine cannot hold 128 at full size.
**Do 128 real peers now reach 205 and 420 epochs an hour with it, over 40 epochs and with a tenth killed? Is the corrected simulator within 7%? And with 800, is the slow second epoch gone?**

## 128 real peers again

With `trellis`, 43 machines of eight cores, packets of 1,500 bytes, and a tenth killed in each run. Each row is one run. None broke a promise.

| cluster | code | samples | epochs | an hour | median, longest epoch, s | worth | core-seconds an epoch: median peer, busiest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the one above | 907d8b55 | 8,192 | about 10 | 230 | 13.4 | | 11.8, 38 |
| A | 4c69c8ec: the cheaper trellis | 8,192 | 33 | 303 | 11.7, 16.6 | 0.19 | 5.7, 21 |
| B | **4bbcaec5: before all of it** | 8,192 | 20 | **312** | 11.6, 17.1 | 0.17 | 5.7, 21 |
| B | ae8d8dc9: shared sums, honest forecasts | 8,192 | 45 | 394 | 8.7, 13.8 | 0.23 | 3.9, 14 |
| B | **946ffe6d: and a second network thread** | 8,192 | 25 | **386** | 9.1, 14.6 | 0.22 | 3.9, 17 |
| A | 4c69c8ec | 32,768 | 31 | 189 | 18.3, 41.7 | 0.44 | 7.3, 26 |
| B | 946ffe6d | 32,768 | 22 | 199 | 17.3, 32.6 | 0.44 | 5.5, 22 |

**Clusters differ as much as our changes do.** B's processors were newer, and there the old code made 312 where nearly the same code had made 230. We had first read 230 to 303 as the trellis's gain, and 230 to 394 as everything's.
The only fair pair is the two bold rows, which had the same machines, seed and length: **24% more epochs, and 28% more worth.** That is one run of each, not three. The second thread shows no gain here.

The simulator's 406 to 458, with 200 online and nobody killed, is not the same swarm. On A's run, played alike, it was 19% too high. Newcomers on fibre and cable took up to 70 s, and one on DSL 277 s. DSL's samples do not count at 8,192.

## 800 real peers again, at 946ffe6d

As before, on 200 machines like A's. Each is one short run with churn, and broke no promise, though neither had a calm.

| samples | first epoch | the next, s | an hour | before | the limit | worth |
| --- | --- | --- | --- | --- | --- | --- |
| 32,768 | 66 s | 25, 20, 31, 24, 22, 20 | 156 | 78 s, 50, and then 21 to 26 | 15.0 s | 0.36 |
| 8,192 | 58 s | 25, 10, 12, 15, 13, 13, 13, 14, 11 | 257 | 58 s, and then a median 21 at db21311a | 4.2 s | 0.14 |

**The slow second epoch is gone at 32,768, and the settled ones are no quicker than before.** At 8,192 the second still takes twice the others' time. The simulator makes 409 an hour there, so it is 59% too high at this size.

### 32,768 samples

The mean epoch's phases: computing 3.6, uploading 6.5, gathering 11.4, drafting 1.0, fetching 0.6, voting 0.4 s.

| seconds after the last seal | machines | half | 90% | last | the last tenth |
| --- | --- | --- | --- | --- | --- |
| found its group | 803 | 1.2 | 1.8 | 18.0 | dsl 29%, dsl-nat 27%; new or disturbed 3% |
| cut and encoded | 617 | 3.1 | 7.9 | 9.7 | fibre-nat 50%, fibre 44%; new or disturbed 0% |
| uploaded | 617 | 11.4 | 13.9 | 18.5 | cable 28%, cable-nat 25%; new or disturbed 0% |
| its group summed | 6 | 14.6 | 18.5 | 18.5 | fibre 100%; new or disturbed 0% |
| had the update and the seal | 800 | 23.6 | 24.7 | 26.1 | dsl-nat 45%, old-nat 16%; new or disturbed 0% |
| applied the update | 800 | 24.0 | 25.2 | 28.1 | dsl-nat 37%, old-nat 18%; new or disturbed 0% |

### 8,192 samples

The mean epoch's phases: computing 1.8, uploading 1.8, gathering 7.9, drafting 1.2, fetching 0.4, voting 0.8 s.

| seconds after the last seal | machines | half | 90% | last | the last tenth |
| --- | --- | --- | --- | --- | --- |
| found its group | 802 | 1.3 | 2.4 | 6.9 | dsl-nat 23%, cable-nat 19%; new or disturbed 1% |
| cut and encoded | 333 | 1.2 | 2.1 | 4.1 | fibre-nat 42%, cable-nat 23%; new or disturbed 0% |
| uploaded | 333 | 5.8 | 7.0 | 9.8 | cable-nat 31%, fibre 24%; new or disturbed 0% |
| its group summed | 6 | 7.8 | 10.0 | 10.0 | fibre 100%; new or disturbed 0% |
| had the update and the seal | 799 | 15.4 | 16.1 | 19.5 | dsl-nat 39%, old-nat 18%; new or disturbed 0% |
| applied the update | 799 | 15.7 | 16.6 | 20.0 | dsl-nat 37%, old-nat 18%; new or disturbed 0% |

| % of the time, up to the 90% (and of the last tenth) | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| found its group | 19 (16) | 21 (17) | 8 (8) | 34 (29) | 15 (19) | 2 (4) | 44 (46) |
| cut and encoded | 45 (51) | 22 (23) | 10 (14) | 25 (19) | 8 (9) | 12 (13) | 34 (30) |
| uploaded | 20 (18) | 37 (41) | 10 (11) | 71 (64) | 12 (16) | 10 (7) | 20 (25) |
| its group summed | 26 (24) | 80 (80) | 12 (7) | 50 (58) | 23 (18) | 2 (0) | 14 (15) |
| had the update and the seal | 10 (5) | 24 (15) | 7 (7) | 37 (26) | 17 (22) | 0 (1) | 47 (56) |
| applied the update | 97 (95) | 23 (14) | 19 (18) | 45 (28) | 7 (5) | 16 (16) | 2 (3) |

| % of whole epochs | arithmetic | network's thread | that, queued for a core | sending | receiving | on disk | waiting | of it in computing | of it in uploading | of it in gathering | of it in drafting | of it in fetching | of it in voting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cable | 14 | 28 | 7 | 47 | 16 | 6 | 39 | 3 | 2 | 26 | 4 | 2 | 2 |
| cable-nat | 12 | 15 | 5 | 25 | 6 | 6 | 58 | 6 | 2 | 37 | 6 | 2 | 4 |
| dsl | 8 | 17 | 6 | 41 | 30 | 6 | 41 | 3 | 4 | 26 | 4 | 2 | 2 |
| dsl-nat | 8 | 13 | 4 | 24 | 28 | 6 | 52 | 6 | 5 | 30 | 4 | 2 | 4 |
| fibre | 31 | 64 | 13 | 54 | 19 | 6 | 18 | 2 | 1 | 10 | 2 | 1 | 2 |
| fibre-nat | 16 | 22 | 5 | 23 | 3 | 6 | 56 | 5 | 2 | 38 | 6 | 2 | 4 |
| old-nat | 9 | 13 | 5 | 15 | 6 | 6 | 68 | 8 | 6 | 41 | 7 | 2 | 4 |

### What stands in the way now

- **Five seconds pass between the last group's sum and the median peer's seal,** at both batches. With 128 peers that is 1.3 s. So at 800 the second level, the steps and their spreading are the largest piece. It was not traced.
- **Sound owners are replaced again:** 38 and 20 as collapsed, where the last run had about ten, and 143 and 293 shards were reset. Dialable fibre's network threads run 80% of the time while groups sum. That may be the cause of the first point.
- **Undialable fibre still sums nothing,** and waits for 56% of an epoch.
- The first epoch still takes a minute.

## The fourth questions

The simulator has the same 800 peers close an epoch in 8 to 11 s, with or without a limit of one core on fibre's network thread, and replaces no sound owner. One machine holds fifty real peers of this size, and
the fault needs groups of 128. So the record now has each owner's milestones. **With 400 real peers, whose groups are as large as those of 800: which owners and keepers are late, what do their network threads
spend their time on, and why do sound links seem to collapse?** Then, with the remedies: do they gain on the same machines, at 800 too?

## 400 and 800 real peers, traced

All at 8,192 samples, scaled, with four peers to a machine of eight cores. Each row is one run, and none broke a promise. None had a calm long enough to test the fourth. [The last owner](late-owners.md) has the causes and the remedies.

| cluster | peers | code | churn | first epoch, s | epochs an hour | worth | a step on the median machine and on the slowest, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| C | 400 | 6e012453 | yes | 34 | 331 | 0.18 | 0.25, 0.67 |
| D | 400 | 6e012453 | no | 32 | 243 | 0.12 | 0.40, 2.0 |
| E | 800 | 6e012453 | yes | 54 | **317** | 0.18 | |
| E | 800 | with six remedies | yes | 53 | **345** | 0.19 | |

Nearly the same code as that of the 317 had made 257 on other machines. The last run's mean epoch: computing 1.8, uploading 1.5, gathering 5.8, drafting 0.8, fetching 0.4, voting 0.3 s.

| seconds after the last seal | machines | half | 90% | last |
| --- | --- | --- | --- | --- |
| found its group | 802 | 0.7 | 1.3 | 2.9 |
| cut and encoded | 476 | 1.5 | 2.1 | 2.9 |
| uploaded | 476 | 5.1 | 5.9 | 8.2 |
| an owner had summed | 257 | 5.7 | 6.3 | 8.2 |
| an owner had sent its sums | 257 | 5.9 | 6.7 | 8.4 |
| a keeper had stepped, and signed | 96 | 8.4 | 8.6 | 9.0 |
| a decider had applied the draft | 7 | 9.2 | 9.2 | 9.2 |
| had the update and the seal | 800 | 10.1 | 11.1 | 14.0 |

- **The second level takes a second,** from the last owner's sum to the deciders' step. The five seconds did not show again. The table counts a group's first sum, so there they probably held the sums that were done again for replaced owners.
- **The first epoch:** peers took until 15 s to make up their 1.6 GB and start, the roster came at 24 s, the uploads had the target at 40 s, and the rest went on sums and a vote among peers that were drawn blind. Not mended.
- **The second** takes 15 s. Nobody has cut ahead for it, and every peer writes its first journal. Not mended.
- **Undialable fibre still sums nothing.** Dialable cable has downlink to spare and is hardly ever late, so it is the cheaper place for more of the sums.

## The last questions

The figures at 50 MB are of release 0.1.0, and one machine holds a third of the brief's swarm. **Do 1,000 real peers with 50 MB each get through the brief's three failures on this release, and how quickly?**
And with [the late owners' remedies](late-owners.md) and the new planner together, which no real swarm has run: **do 128 real peers at 400M reach 205 and 420 epochs an hour, and what do 800 make?**

## A thousand peers at 50 MB

At 36bbee0e, on 100 machines of three cores, with one run each. [The guide](../docs/performance.md#a-thousand-peers) has the three scenarios. Many hosts cannot time a death by what its victim is doing, so death-mid-round's events came at their set times, to eight times as many peers.
`stampede` and `five-donors` themselves were not played again.

**Lexicon-peak made 148 an hour where the guide had 188, and we feared that this release was slower.** So c82c81d5 played the same seed on the same machines:

| lexicon-peak | an hour | median, longest and first epoch, s | the median peer's core-seconds an epoch | machines that were the limit |
| --- | --- | --- | --- | --- |
| 54bd3fe, on other machines of two cores | 188 | 19, 25 | 0.8 in such runs | 31 |
| c82c81d5 | 113, in five epochs | 32, 40, 163 | 3.2 | 73 |
| 36bbee0e | 148, in ten | 22, 37, 101 | 1.9 | 65 |

This release is 32% quicker than the last there. Whether the machines or the code between 54bd3fe and c82c81d5 made the rest of the difference is **not known**. 292 owners were replaced in our run, and the deciders' fetch took 5 s of an epoch.

## 400M with all the changes

At 36bbee0e, 128 real peers on 43 machines of eight cores, with packets of 1,500 bytes, churn, and a tenth killed 80 to 90 s before the end. Each is one run on a new seed, and broke no promise.

| samples | epochs | an hour | aim | median, longest epoch, s | worth | uploads counted | shards reset | slowest newcomer, s | core-seconds an epoch: median peer, busiest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32,768 | 25 | **214** | 205 | 16.6, 20.7 | 0.46 | 97% | 20 | 58 | 7.5, 22 |
| 8,192 | 39 | **389** | 420 | 8.9, 12.4 | 0.22 | 93% | 42 | 54 | 5.3, 17 |

The earlier 199 and 386 had other seeds and machines, and no older code played here. So this shows where the release stands, and not what the last changes gained. The longest epoch at 32,768 was 33 to 42 s in the earlier runs.
There was no time for 800 again. Their figures are [156 and 257](#800-real-peers-again-at-946ffe6d), and [345 on other machines](late-owners.md#what-it-gained).
