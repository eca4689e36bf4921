# Codecs: the format and its speed

At 400M parameters an f32 gradient is 1.6 GB. Promise 1 rules out error feedback, so a codec must be unbiased. Every
peer must decode the same bits, and an owner's replacement must encode the same ones. A peer encodes and decodes 400M
values an epoch and an owner adds up to 2.1G, in 10 s on 4 cores together with the optimizer's step. The code is in
`crates/tensor/src/codec`. What the codecs do to training is a separate question, for `codec-quality.md`.

## The format

A chunk is an 8-byte seed and blocks of 256 values. `bf16` and `int8` round stochastically. The `rot` codecs follow EDEN:
rotate the block at random, round to Lloyd-Max levels, and scale by `|y|² / <y, q>`. A block's scale takes 16 bits and is
itself rounded stochastically. Group sums have 4 bits whatever the codec's name says.

Blocks are small because Adam divides each coordinate by its own size, so noise spread from a large row onto a small one
hurts. A block of zeros stays zero, but a zero beside large values does not. 256 is the shortest power of four (whose
transform is normalised exactly) at which the scale costs under a tenth of a 1-bit code. No other length was measured.

## What it costs

`cargo run --release -p swarmstep-tensor --example codec_costs`: ns a value on one core of a Xeon that was busy with other
work, medians of 15, chunks of 262,144 Gaussian values. Sums have 32 parts and include encoding the result.

| format | bits a value | encode | decode | sum, each part | hash and peak | relative squared error | theory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f32 | 32 | 0 | 0 | 0.57 | 1.27 | 0 | 0 |
| bf16 | 16 | 1.46 | 0.26 | 0.13 | 0.51 | 5.5e-6 | 5.5e-6 |
| int8 | 8.06 | 1.49 | 0.28 | 0.11 | 0.24 | 9.1e-5 | 9.3e-5 |
| 4 bits | 4.06 | 2.90 | 1.53 | 0.52 | 0.12 | 0.0095 | 0.0096 |
| 3 bits | 3.06 | 2.41 | 1.37 | 0.35 | 0.07 | 0.035 | 0.036 |
| 2 bits | 2.06 | 2.13 | 1.26 | 0.24 | 0.05 | 0.132 | 0.133 |
| 1 bit | 1.06 | 1.96 | 1.21 | 0.17 | 0.03 | 0.569 | 0.571 |

By multiplication, not by a run: at 400M an owner with `rot2-2` spends 1.9 core-seconds an epoch on encoding, decoding and
adding, and one with `rot4-4` 2.9. We aimed at 1.5 ns to encode and 0.4 ns to add. The `rot` encoders miss the first, and
4 bits misses the second.

| `rot2-2`, ns a value | encode | decode | add 2 bits | add 4 bits |
| --- | --- | --- | --- | --- |
| two rounds, plain loops vectorised by the compiler (7026e86) | 4.05 | 3.57 | 0.69 | 1.04 |
| explicit vectors (`fearless_simd`) | 2.10 | 1.47 | 0.32 | 1.47 |
| 16 aligned blocks of each part at a time | 1.71 | 0.99 | 0.23 | 0.51 |
| three rounds, as it is now | 2.13 | 1.26 | 0.24 | 0.51 |
| the same, held to AVX2 | 2.10 | 1.26 | 0.24 | 0.51 |
| the same, held to SSE2 | 3.15 | 2.20 | 0.48 | 1.15 |

Explicit vectors alone made the 4-bit sum no faster, though its loop was down to 20 instructions for 8 values. It read 128
bytes from each of 32 parts in turn; reading 2 KB from each cut its time to a third.

Vectors are always 8 lanes and every sum has a fixed order, so the bits do not depend on the CPU. One test holds SSE2,
SSE4.2, AVX2 and AVX-512 to the same recorded hashes. It has not been run on ARM.

## Three rounds of rotation

EDEN is unbiased under a uniformly random rotation, and a randomised Hadamard transform is only an imitation of one.
The relative squared error of the mean over 200,000 seeds, at 1 bit, where no bias would give 2.9e-6:

| block | one round | two | three |
| --- | --- | --- | --- |
| Gaussian | 1.1e-5 | 2.6e-6 | 3.0e-6 |
| heavy-tailed (fifth powers) | 0.16 | 3.6e-6 | 2.7e-6 |
| two spikes, 3 to 1 | 0.11 | 1.7e-4 | 5.2e-6 |
| a spike on a floor | 2.8e-3 | 1.5e-5 | 3.3e-6 |
| ns to decode (2 bits) | 0.74 | 0.99 | 1.26 |

One round, the usual choice, simply loses the smaller spike. We expected two to be enough, and they leave a bias of 1.3% in
amplitude. The third costs about 0.3 core-seconds an epoch at 400M, and leaves about 0.15%.

## One seed for all contributors

An owner adds parts that share a seed without rotating each back, for 0.24 ns instead of 1.26. The price is that
contributors whose gradients are alike make like errors. The relative squared error of the sum of 32:

| correlation between gradients | 0 | 0.1 | 0.5 | 0.9 | 1 |
| --- | --- | --- | --- | --- | --- |
| 2 bits, one seed | 0.133 | 0.032 | 0.015 | 0.034 | 0.134 |
| 2 bits, a seed each | 0.134 | 0.032 | 0.008 | 0.005 | 0.004 |

It is free while sampling noise dominates each gradient, and at worst it adds as much error as encoding the update at the
same bits does anyway. Parts with different seeds still add up correctly, so the choice is the caller's.
