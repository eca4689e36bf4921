# A cheaper trellis, and a simulator that pays for its cores

## The problem

[128 real peers at 400M](where-the-time-goes.md#after-128-real-peers) closed 167 and 230 epochs an hour with `trellis`, where the simulator said 215 and 430. Their records give each class's processor time.
A member that uploads nothing only steps, so the differences between classes give the rest.

| core-seconds an epoch, at 8,192 samples | `trellis` | `factored` | the benchmark, on one idle core with AVX2 | floor there |
| --- | --- | --- | --- | --- |
| decoding, applying and hashing the step, with the journal | 2.3 | 1.8 | 0.6 | 0.5: one pass, and BLAKE3 |
| encoding a third of a bit | 4.2 | 2.2 | 1.5 | 0.4 |
| encoding 2.2 bits | 6.5 | 3.1 | 3.2 | 1.0 |
| a fibre owner's sums, Muon and rehearsals | 12.5 | 7.9 | about 5 | 2 |
| a cable member's network thread | 1.9 | 1.4 | | 0.2 |
| a fibre owner's | 8.5 | 6.3 | | 2.5 |

So those machines' cores took two to three times as long as the benchmark's. We first suspected waste in the node, but a real owner of 48 members on the benchmark's machine summed at 0.87 ns for each value of each part, much as the benchmark does.
Six real peers there spent 41% of their time in Muon, 24% encoding, 17% in the network, 7% stepping, 5% summing and under 2% on disks. The floors are rough: vector operations at four a cycle, and 5 core-seconds a GB.

## The design

**Sums cannot be taken in the rotated domain.** Each part has its own columns' units, which apply after its rotation is undone, and its own order of rows. Those [take a quarter of the noise away](trellis.md#the-design), and a shared rotation makes like gradients err alike.
So each part is still rotated back, but far more cheaply.

- **A tile is 32 blocks side by side in 16-bit integers,** and values are dealt to them in turn. A vector's lanes are then neighbours in memory, and neither the rotation nor the search needs a shuffle. It is still three rounds.
  A flip is a shift and an exclusive or: a number that was rounded down stands for a half more, and inverting its bits negates that. The input is rounded with a dither, without which a floor beside a spike is lost.
- **The search notes no choices.** A cost's low four bits say where its path was four bits ago, and come along through each minimum. Each distinct level's cost is worked out once, and not for all 32 windows.
- **Factors take three products, not five.** The start is sums of rows, and the first pass takes half of the rows. In PyTorch, on real gradients at ranks 4 and 9, what is left had 0.98 to 1.01 of the energy. A quarter of the rows gave up to 1.02, no first pass 1.08 to 1.12, and a quarter of the columns up to 1.38.
- **A part's peak is bounded by tile,** which matters since the network's thread works it out.

## What it gains

Old and new in one program, in turn, three times, each the least of 12 timings on one core whose neighbours were overloaded. "Real" is four chunks of distilgpt2's and SmolLM2's gradients. White values, which the lab's stand-in has, get no factors.
`cargo run --release -p swarmstep-tensor --example epoch_costs` times the same work.

| ns a value, old → new | encoding, AVX2 | AVX-512 | adding a part, AVX2 | AVX-512 |
| --- | --- | --- | --- | --- |
| white, 0.32 bits | 6.0-6.2 → 3.1-3.5 | 3.0-4.2 → 1.8-2.1 | 1.24-1.39 → 0.57-0.75 | 0.67-0.78 → 0.37-0.38 |
| white, 0.95 | 8.8-10.6 → 4.6-4.8 | 5.8-6.3 → 2.6-3.3 | 1.31-1.32 → 0.62-0.63 | 0.75-0.84 → 0.33-0.39 |
| white, 2.2 | 11.8-12.7 → 6.0-6.5 | 6.6-8.2 → 3.5-4.2 | 1.44-1.53 → 0.66-0.72 | 0.81-0.97 → 0.35-0.46 |
| real, 0.32 | 5.2-6.7 → 3.5-3.7 | 3.5-4.6 → 2.7-2.8 | 1.42-1.51 → 0.59-0.78 | 0.86-0.96 → 0.48-0.54 |
| real, 0.95 | 8.4-10.4 → 5.8-5.9 | 6.7-7.4 → 3.8-4.2 | 1.78-1.90 → 1.05-1.12 | 1.04-1.14 → 0.61-0.70 |
| real, 2.2 | 14.1-14.6 → 7.4-7.6 | 9.0-10.0 → 4.6-5.3 | 1.99-2.14 → 1.15-1.20 | 1.24-1.29 → 0.73-0.77 |
| `factored`, 1 of 32 and 1 of 4 | 2.6-2.9, 3.9-4.4 | 1.9-2.0, 2.7-2.9 | 0.63-0.79, 0.90-0.99 | 0.45-0.47, 0.60-0.62 |

The peak fell from 0.05-0.09 to 0.01-0.02 for white values, and from 0.08-0.21 to 0.03-0.10 for real ones. With five products again, real values at 0.95 bits took 6.2 to 7.4 and 4.6 to 4.7. The tiles and the search were not timed apart.

Twenty real peers at 32M, with the same chunks and half a bit, three runs of each in turn, by `perf`: a contribution took 4.8, 5.7 and 5.8 ns a value, and now 2.8, 3.4 and 3.5. The owner's sums took 0.92, 1.11 and 1.09, and now 0.64, 0.70 and 0.67.
Those include the encoding of the sum, which is as it was. **No gain of the product's:** the stand-in's gradient took 0.90 ns a value with AVX2 and 0.20 with AVX-512, and takes 0.16 and 0.08 in 32-bit arithmetic. Those runs had the old one.

| what it teaches | old | new |
| --- | --- | --- |
| noise as Muon feels it, at 3.2, 0.95 and 0.25 bits: distilgpt2 | 0.080, 2.04, 29.4 | 0.083, 2.02, 28.7 |
| SmolLM2 | 0.045, 1.15, 14.3 | 0.045, 1.11, 13.5 |
| the gate's recipe at width 64, three seeds | 3.172, 3.162, 3.168 | 3.160, 3.163, 3.166 |
| at width 128 | 2.896, 2.897, 2.899 | 2.902, 2.896, 2.907 |

Runs of the gate differ by some 0.005 by chance.

**Two wrong guesses.** We took it that rows in their units are alike, but the first tiles had 7% more noise. A row whose rest is underrated now spreads its noise over a tile, so rests are reckoned at a twelfth at least, where they were at a 64th.
Finer levels gained 1%, and were dropped. And with every sixteenth column strong, two lanes had them all, so the columns' units gained nothing. A test showed that. The deal now shifts every eight places, which costs sums up to a fifth.

## The simulator

It gave encoding four cores, sums and steps four more, and the network none. Now all of them [share a machine's cores](../crates/lab/src/sim/cores.rs), which are 2.7 where owners step, and [four factors](../crates/tensor/src/codec/costs.rs) turn the benchmark's figures into those of the first table.
They were fitted on seeds 13 to 15. These are seeds 21 to 23, with the same deaths as the real runs, and with later changes to the protocol.

| epochs an hour | real, one run | simulated before, with no deaths | with the old costs | its mean error | with the new `trellis`, seed 21 |
| --- | --- | --- | --- | --- | --- |
| `trellis`, 32,768 samples | 167 | 215 | 167, 160, 186 | +3% | 200 |
| `factored` | 196 | 214 | 197, 193, 209 | +2% | |
| `trellis`, 8,192 samples | 230 | 430 | 263, 262, 266 | **+15%** | 362 |
| `factored` | 344 | 464 | 367, 364, 362 | +6% | |

The aim was 7%. In the third row the real run lost 73 shards' states and the simulated ones about 28, and its median epoch was 13.4 s against 12.0 to 13.1. Costs a twentieth to a quarter higher came within 5% there, but were up to 21% too slow in the first row.
The last column had sums an eighth cheaper than they are charged now.

**128 real peers then made 303 an hour at 8,192 samples, so the last column was a fifth too high.** That is one run of 33 epochs, with a tenth killed. A cable member's arithmetic fell from 6.5 core-seconds an epoch to 2.7, and a fibre owner's from 21.3 to 10.6.
Not all of that is the code's: the step, which has not changed, fell from 2.3 to 1.3. Gathering took 7.5 s where the simulator has 5.6, although arithmetic cost less than it charges. So something else is missing from it, probably the limit of the network's thread.

**Runs whose replicas step keep four cores, and no charge for the network,** since their costs are wall times of such peers. We first gave them the new machine too, and two tests of newcomers in `big_model.rs` failed. On 2.7 cores one took up to 193 s
where promise 4 allows 188, on three seeds of five. With the network charged, the other met [LATE 14](bugs/late-14-first-answer-waits-for-a-seat.md) on three seeds of four, where it already did on one. So with AdamW at 400M that promise has no margin for a slower machine.

`init` now adds the encoding and an owner's sums to an epoch when it compares codecs, which is about 3 s for `trellis` at 400M. It does not offer `factored`, which teaches less and is no longer quicker. Its estimates of traffic and wear leave that time out.

## What stands in the way

- **A fibre owner's network thread** is now its largest cost, at 13 core-seconds a GB on those machines, and the simulator does not cap it. Its profile is flat: a quarter in the kernel, a seventh each in QUIC, the protocol and allocation, of which a third is the lab's emulated link. It now has [a second thread](network-costs.md#a-second-thread).
- **With their networks a member still takes 4.5 core-seconds, and an owner 18,** where the aims were 2.5 and 8. Hashing the state is about two fifths of a step, and Muon is [near its floor](fast-arithmetic.md).
- A sum is about 55 operations for 16 values, half of them the transforms', and takes 1.6 times what those need on a quiet core. Real gradients' factors add a third to two thirds, which neither the stand-in nor the simulator pays.
