# What a peer holds, and what its CPU goes on

The targets on `village` are 340 MB for the median peer, 700 MB for the largest, and a tenth of a core for the median. The
largest had been 650 to 730 MB, and 1,018 MB in one run on an overloaded machine.

A large model's peers work differently: see [one-state](one-state.md).

Real runs here used `village`'s mix and 50 MB at a smaller size, for 130 s with a checkpoint every 4 epochs: 29 peers
(one group, target 1,200) or 64 (two groups, target 2,621). One run each, on a shared machine with a load average of 50 to
150, so their times say little.

## The largest peer at its peak

A throwaway patch on 89304a5 counted the bytes of all live chunks, and who held them, at every tick. The peak is always a
dialable fibre peer that is also a decider, in the moment between its private step and the seal. At staleness 1, in MB:

| holds | 29 peers | 64 peers | `village`, simulated | needed? |
| --- | --- | --- | --- | --- |
| a sixth of each contribution in its group | 207 | 224 | 242 | yes: if another owner dies, the set may change and is summed again |
| parts of the groups' sums | 8 | 15 | 28 | yes, likewise |
| the state, and the state after the private step | 100 | 100 | 100 | yes |
| its own contribution | 50 | 50 | 50 | yes: promise 3 |
| the draft | 50 | 50 | 50 | yes |
| the last update | 50 | 50 | 50 | yes, for stragglers |
| the update before that | 50 | 50 | 50 | **no: the seal drops it a moment later** |
| all live chunks | 515 | 537 | 570 | |
| resident | 568 | 605 | | |

The median peer is behind a NAT and owns nothing: 200 MB of chunks, 230 MB resident.

We had guessed at lingering states, parts of chunks that had moved, and copies on the send path. None showed at a peak: the
holders above add up to the count of live chunks. The other 53 to 68 MB, against about 30 in the median peer, were not
taken apart.

## What changed

The older update now goes while an epoch closes (91f2c3d), and lingers as before if somebody is fetching it. The figures
below are of a variant on 1b1ddd9 that let it go a second or so later, when the draft appears; both come before the peak.

| 29 peers | median MB | largest MB | epochs an hour | median peer's share of a core |
| --- | --- | --- | --- | --- |
| before (1b1ddd9), staleness 1 | 229 | 564 | 180.9 | 0.049 |
| after, staleness 1 | 227 | **519** | 180.7 | 0.052 |
| after, staleness 0 | 215 | 515 | 103.7 | 0.036 |

With that variant, simulated `village` at staleness 1 gives the same record byte for byte, and `five-donors` the same summary.

## What was left alone

- **Parts after the draft is whole.** Dropping them would save only the 50 MB of the private step. A draft can still be
  lost, and the senders believe those parts delivered.
- **The allocator keeps its peak.** The largest peer falls to 150 MB of chunks after each seal and stays at about 560 MB
  resident. It needs that memory again within the epoch. So a peer's line in `memory.svg` follows its worst epoch so far.
- **Top-ups.** In the run that reached 1,018 MB, 107 peers offered 236 contributions for the first epoch, up to five each,
  and one each after that. Every one costs its peer 50 MB and each large owner 8 MB, which is the likely cause. Only
  `MAX_CONTRIBUTIONS` bounds this, so a swarm whose forecast keeps falling short can still pass 700 MB.

## CPU

The median peer took 0.036 to 0.056 of a core and the busiest 0.13 to 0.21, link emulation included, so nothing was cut.
`perf` over all of 29 peers for 25 s: the network's thread 86%, sums and steps 9%, the stand-in's gradient 5%. By function,
the kernel has 24%, copying and zeroing 17%, ChaCha20 8%, malloc and free 6%, BLAKE3 5%, and nothing else over 4%.
