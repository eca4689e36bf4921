# Codes below one bit, and a format for each contribution

## The problem

At 400M parameters a contribution in `rot2-4` is 103 MB. That takes cable 24 s and DSL 82 s, where compute allows an epoch every 15 s. DSL's samples never counted.
One format for all cannot mend that: what fits DSL has far too much noise for everybody else.

## The formats

"1 of n" rotates a block of 256 values as `rot` does, and keeps the place and the sign of the largest of each n. It has a fixed size, and any bytes decode.

| | 2 bits | 1 bit | 1 of 4 | 1 of 8 | 1 of 16 | 1 of 32 | 1 of 64 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MB at 400M | 103 | 53 | 41 | 28 | 19 | 12.5 | 8.6 |
| variance added, v | 0.13 | 0.57 | 0.86 | 1.52 | 2.72 | 4.85 | 8.6 |
| 1 / (1 + v), for each 100 MB | 0.86 | 1.20 | 1.32 | 1.41 | 1.43 | 1.37 | 1.21 |

`crates/tensor/tests/small_codes.rs` holds the variances to 3%. The last row is nearly flat, so below one bit a byte buys about the same wherever it is spent.

**Scales stayed at 16 bits.** One byte would save 1.6 MB, which is an eighth of DSL's upload. But it needs a base for each chunk, and then one huge block takes the range from the others. It was not built.

**The step's code** is the same format with the least-squares scale. With the unbiased scale, 1 of 16 leaves 2.72 times the energy that it was given, so error feedback would diverge. With least squares it leaves 0.73.

## The weighted mean

A contribution counts by its weight over 1 + v. The contributor divides its values before it encodes them, and its parts carry the lowered weight. So sums, receipts and divisors did not change, and averaged buffers, which travel as `f32`, get the same weights.
The format is in the contribution's id, so a part in another format gets an id that no set names. The other design had owners multiply each part by a factor that follows from its format. It fails for buffers, whose parts show no format.

## Bytes against noise

`cargo run --release -p swarmstep-tensor --example fitted_noise` sends 800 Gaussian gradients through the real codes, in the mix of lexicon-400m. A figure is the mean's squared distance from the true gradient, over that of the exact mean.
"Agreeing" is the true gradient's share of one contribution's energy. Figures are good to about 1%. This measures noise, and not loss.

| fibre, cable, DSL, slow | sums | peers a seed | discount | MB up at 400M | noise: agreeing 0 | 1% | 10% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1bit, 1bit, 1of32, 1of64 | 3bit | 1 | true | 46.1 | 1.91 | 1.93 | 2.11 |
| 1bit, 1bit, 1of32, 1of64 | 3bit | 1 | false | 46.1 | 2.57 | 2.59 | 2.87 |
| 1bit, 1bit, 1of32, 1of64 | 3bit | 8 | true | 46.1 | 1.93 | 1.95 | 2.11 |
| 1bit, 1bit, 1of32, 1of64 | 3bit | 32 | true | 46.1 | 1.92 | 1.94 | 2.11 |
| 1bit, 1bit, 1of32, 1of64 | 3bit | 800 | true | 46.1 | 1.95 | 1.94 | 2.22 |
| 1bit, 1bit, 1of32, 1of64 | 4bit | 1 | true | 47.7 | 1.86 | 1.86 | 1.97 |
| 1bit, 1bit, 1of32, 1of64 | 2bit | 1 | true | 44.6 | 2.11 | 2.15 | 2.64 |
| 1bit, 1bit, 1of32, 1of64 | 1bit | 1 | true | 43.0 | 2.91 | 3.08 | 4.84 |
| 2bit, 2bit, 2bit, 2bit | 3bit | 1 | true | 107.9 | 1.17 | 1.18 | 1.30 |
| 2bit, 1bit, 1of32, 1of64 | 3bit | 1 | true | 58.6 | 1.70 | 1.71 | 1.86 |
| 1bit, 1bit, 1of32, 1bit | 3bit | 1 | true | 50.3 | 1.89 | 1.90 | 2.10 |
| 1bit, 1of4, 1of32, 1of64 | 3bit | 1 | true | 40.3 | 2.12 | 2.12 | 2.34 |
| 1of4, 1of4, 1of32, 1of64 | 3bit | 1 | true | 37.1 | 2.25 | 2.24 | 2.46 |
| 2bit, 1of8, 1of32, 1of64 | 3bit | 1 | true | 46.9 | 2.15 | 2.16 | 2.34 |
| 1bit, 1of8, 1of32, 1of64 | 3bit | 1 | true | 34.4 | 2.51 | 2.53 | 2.77 |
| 1of8, 1of8, 1of32, 1of64 | 3bit | 1 | true | 28.1 | 2.99 | 2.98 | 3.32 |

What each choice gains by itself, in the middle column:

- **The discount** takes the noise from 2.59 to 1.93, for no bytes.
- **A coarse format for few samples** saves 4.2 MB for 1.5% more noise. Moving cable to 1 of 4 saves 5.8 MB for 10%.
- **Sums of 3 bits.** Two bits save 1.5 MB and add 11%, which is as much as moving cable to 1 of 4. Four bits take off 4%, but a group's owners would have 50 MB more to send while everybody waits.
- **Even beats uneven.** Fibre at 2 bits and cable at 1 of 8 send as much as 1 bit from both, with 12% more noise. It would halve cable's time, though.
- **A seed each gained almost nothing here, which we had not expected.** An earlier trial on 600 real gradients found 3 times the coding error with one shared seed, and 60 times where they agreed more. A seed for each group gave 1.1 and 4 times.
  We did not find out why the Gaussian ones differ, so we took the safe choice. A few seeds for each group would make a group's sum several times cheaper. But a contribution outlives its roster, so its seed cannot follow from its group unless the seal records it.
  The older codecs keep their shared seed, so that their runs can be recomputed.

Not tried: windows for the groups' sums, and shaping the noise to Muon's directions.

## Choosing a format

`crates/protocol/src/training/formats.rs` has the rule. "The finest that arrives by the forecast" is circular, since the forecast waits for the uploads that peers plan. We reasoned, and did not measure, that it has two bad resting points:
long uploads that justify themselves, and, where compute is plentiful, everybody at 1 of 64. So the roster's median link is the anchor. It and faster links send 1 bit whatever the time, and slower ones send what fits in a usual epoch.
A peer that is late anyway takes a coarser format at the cut, but does not tell the forecast, lest others follow it down. A peer that has not measured its link sends the coarsest.

The first simulation (lexicon-400m, 200 online, 170 s, one seed, before any change to the round's timing) closed 177 epochs an hour, and the first epoch took 40 s. Fibre and cable sent 1 bit, and DSL 1 of 32. It showed two mistakes:

- The long first epoch made DSL plan 1 of 16 for the second, and 39 of 40 came too late.
- Slow machines mostly sent 1 bit. A round knows a peer's share only from its close, so the rule must use the last round's.

## The roofline

A rotation is 24 additions and 3 multiplications a value. At two vector additions a cycle that is 1.5 cycles with 256-bit vectors, and 0.75 with 512: about 0.4 and 0.2 ns. Memory is no limit, since a part has a bit a value and a tile stays in the first cache.
With a seed each, every part is rotated back by itself, so the rotation is most of a sum.

| one rotation, ns a value, the least of 3,000 timings | |
| --- | --- |
| 256-bit vectors, as before | 0.73 to 0.83 |
| the signs fused into the last pass | 0.70 to 0.76, which is within the noise. Dropped |
| the whole block in sixteen 512-bit registers, with the same bits | 0.49 to 0.52. Kept, where the CPU has them |
| that code on 256-bit vectors | 1.6 to 2.6 |

Three alternating runs of `codec_costs` on a heavily loaded EPYC, in ns a value. "After" also clears one tile less for each part.

| | before | after | core-seconds at 400M, after |
| --- | --- | --- | --- |
| encode 1 bit | 1.46, 1.85, 2.37 | 1.28, 1.54, 2.18 | 0.6 |
| encode 1 of 32 | 1.41, 1.74, 2.29 | 1.24, 1.32, 1.52 | 0.5 |
| sum, for each part of 1 bit | 1.06, 1.21, 1.66 | 0.80, 1.10, 1.19 | 14 for a group's 32 |
| sum, for each part of 1 of 32 | 1.04, 1.13, 1.17 | 0.68, 0.74, 0.74 | |
| decode a step | 1.00, 1.11, 1.69 | 0.69, 0.78, 1.02 | 0.3 |

So the rotation is at about two fifths of its roofline. The simulator charges the figures without 512-bit vectors, which many volunteers lack.

## What is left

Scattered zeros cost a mask of one bit a value in any rotating format, which is four times 1 of 32 itself. The choice of format does not allow for that, so a slow link with such gradients plans too much.
