# Lost shards, the planner's mixes, and remedies for the gap

All trials are in [the gate](../bench/gate/README.md), at width 64 with 1,000 epochs unless it says otherwise. Runs differ by 0.005 to 0.01 by chance. [lost-shards.csv](lost-shards.csv) has them all,
and the commit "Keep the trials of remedies for the gap" the code of those named `tried`. None ran on a graphics card.

## Lost shards

**The problem.** The gate had keepers lose 0.4% of the shards in an epoch, which costs next to nothing. On 800 real peers they lost 15 to 30 of some 400.

| held-out nats a token, with the whole of `trellis` | seed 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- |
| one process | 2.997 | 2.995 | 3.000 | |
| 0.4% lost in each epoch; with the warm-up | 3.150; 3.158 | 3.151; 3.150 | | |
| 5.5% lost | 3.217 | 3.231 | 3.231 | 3.226 |
| but none of the tables' | 3.170 | 3.170 | | |
| but not what is carried over | | 3.217 | | |
| 5.5% lost, and all steps scaled by the root of how full the momentum is; by that itself | 3.211; | 3.219; 3.215 | | |
| **5.5% lost, and Adam's steps warm up in 10 epochs** | **3.204** | **3.198** | **3.211** | **3.214** |
| in 5; in 20 | | 3.201; 3.206 | | |

So that rate costs 2.3% of the loss, and a fifth of what an epoch teaches. **We expected Muon's momentum to be the cause, but seven tenths of it is in the two tables.** Adam's first step is the gradient's sign,
which is four times its usual step on noise, and the lookahead multiplies that by five.

**The design.** After a reset, [Adam's steps rise to their full size over ten](../crates/tensor/src/owner/shard.rs). That wins back a quarter of the cost, and needs no state and no message. Seeds 9 and 10 had no say in the choice, and gained 0.021 and 0.012.
At width 128, with 600 epochs and a fifth seed, it gained 0.050: 2.944 for 2.994.
Runs that began before version 3003 keep their arithmetic. The rest must come from losing fewer shards. Tables are two fifths or a quarter of these models, and less of a large one, where neither the cost nor the gain is known.

## The planner's mixes

A mix of formats counts if it needs fewer hours to a fixed loss than c82c81d5's, and at equal epochs is within 1% of it. Each is what the seals named in 180 simulated seconds of lexicon-400m with 200 online, on seed 19401.
The gate has a quarter of those contributors, and 2.3 tokens for each sample. Each version has its own lookahead. The hours are to one process's last loss, with the worth of the mean loss.

| samples | version | contributors × format × samples | epochs an hour | loss, seeds 7 to 9 | over c82c81d5's | worth | hours |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32,768 | c82c81d5 | 64 × 1 bit × 50, 72 × 1 of 4 × 48, 32 × 1 of 64 × 47, and 19 more | 214 | 3.010, 3.009 | | 37% | 12.7 |
| | 6e012453 | 10 × 1.6 or 2.2 bits × 73, 39 × 1.2 × 43, 35 × 0.95 × 48, 51 × 0.7 × 51, 39 × 0.25 × 51, and 16 more | 211 | 2.999, 2.992 | **-0.4%, -0.6%** | 39% | **12.1** |
| 8,192 | c82c81d5 | 48 × 1 bit × 39, 12 × 1 of 64 × 19, and 5 more | 274 | 3.153, 3.168, 3.158 | | 46% | 8.0 |
| | 6e012453 | 28 × 2.2 bits × 20, 14 × 1.6 × 13, 38 × 0.32 × 20, 47 × 0.25 × 20, and 2 more | 433 | 3.181, 3.197, 3.187 | **+0.9% in each** | 41% | **5.6** |
| | leaders leave late uploads out: the leaner of two other seeds, in 120 s | 24 × 2.2 bits × 19, 15 × 1.6 × 13, 32 × 0.32 × 21, 47 × 0.25 × 19, and 9 more | 460 | 3.190, 3.197, 3.185 | **+1.1%, +0.9%, +0.8%** | 41% | **5.3** |

**Both batches pass, but the short epochs are on the line:** the last row's mean is 0.97%, and one seed is over. Its epochs have 2,365 samples for a target of 2,048, where c82c81d5's had 2,179. So a planner that trims that surplus further must pass the gate again.
At 32,768 the gain of 5% in hours is small beside the chance in two seeds.

## Remedies that failed

`trellis` ends 5.1% and 5.2% above one process on these seeds, and **the aim of 2% is still missed.** Each remedy is one run, with its first guess of a setting, against 3.150.

| at the keepers, against the uploads' noise | | against lateness and the step's code | |
| --- | --- | --- | --- |
| 3 or 4 steps of Newton-Schulz, which leave weak directions small | 3.160, 3.168 | moving the gradient to the optimizer's weights, with a Kronecker product as the curvature | 3.190 |
| damping weak directions by past gradients' covariance | 3.166 | replicas repeat a quarter of the last step, and only the rest is coded | 3.167 |
| two momenta, 0.9 and 0.99 | 3.169 | the same with 0.6 | 3.232 |
| a momentum that rises to 0.985 | 3.169 | caution for Muon | 3.171 |
| less weight for coarse uploads | 3.166 | | |
| a rate that falls as the power 1.5, from a higher peak; as the power 0.7 | 3.187; 3.151 | | |

So coding the step's change, which [we had expected](trellis.md#what-stands-in-the-way) to gain a bit a value, loses in this plain form. Nothing that a keeper does has brought back what the uploads leave out. Only more bytes have.

## AdamW's worths in `init`

`init` weighed the codec and the staleness only for Muon, so AdamW got staleness 1 even where the links had room. One untuned run each: plain AdamW ends at 3.064, and at 3.229 in half the epochs.
`rot4-4` ends at 3.062, `rot2-4` at 3.071, and staleness 1 with lookahead and caution at 3.084. Those are worths of 100%, 97% and 92%.
[Earlier](codec-quality.md) [trials](staleness.md) found larger costs, and 63% to 90% for the staleness. `init` takes 95%, 90% and 75%, and so leans to the exact. Nothing is known for LAMB or SGD, which keep their defaults.
