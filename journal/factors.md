# Sending the strong directions apart

## The problem

`fitted` missed [the gate](loss-gate.md), and its uploads' noise was two thirds of its gap to exact Muon. A rotating code adds noise in proportion to a block's
energy, and spreads it evenly. A transformer's gradient has most of its energy in a few directions, and Muon gives the weak ones as much say as the strong.

We measured that on two pretrained models of real width, with `python -m bench.gate.real_noise`: one layer of each, 12,288 tokens, the Rust codes, and chunks of 256 Ki values.
The figures are the noise over the gradient, once its directions are evened out, as a geometric mean over the layer's matrices.

| format | Gaussian values | distilgpt2, layer 4 | with factors | SmolLM2-135M-Instruct, layer 20 | with factors | MB at 400M, without and with |
| --- | --- | --- | --- | --- | --- | --- |
| 3 bits | 0.036 | 0.80 | 0.16 | 0.36 | 0.09 | 153, 161 |
| 2 bits | 0.13 | 2.97 | 0.60 | 1.34 | 0.33 | 103, 111 |
| 1 bit | 0.57 | 12.9 | 2.60 | 5.82 | 1.43 | 53, 61 |
| 1 of 4 | 0.86 | 19.6 | 3.95 | 8.79 | 2.18 | 41, 48 |
| 1 of 8 | 1.52 | 34.3 | 6.94 | 15.4 | 3.82 | 28, 36 |
| 1 of 16 | 2.72 | 61.2 | 12.5 | 27.8 | 6.83 | 19, 26 |
| 1 of 32 | 4.85 | 109 | 32.4 | 49.4 | 15.3 | 12.5, 16 |
| 1 of 64 | 8.6 | 195 | 57.4 | 87.9 | 27.2 | 8.6, 12.4 |

So the real noise is 10 to 22 times the nominal one, and factors remove three quarters or more of it. Both models were trained with Adam. One that Muon trains may have flatter gradients.

## The design

A contributor finds the strongest directions of each matrix in a chunk, sends them in 4 bits, and codes what the decoded factors leave. That is unbiased, and needs no state on any peer.
It spends 0.15 bits a value: rank 7 for 256 rows of 1,024, and rank 2 for 64 rows of 4,096. The two coarsest formats spend half of that, so that DSL's upload still fits in an epoch.

`factored` lets cable fall to 1 of 4, where `fitted` holds it at 1 bit. So its upload is 48 MB, not 53, and by the table has a third of the noise.

## Options

With modelled noise, over seven matrices of each model, for a code that adds a variance of 1. The factors have an eighth of a bit a value, unless the row says otherwise.

| | distilgpt2 | SmolLM2 | verdict |
| --- | --- | --- | --- |
| no factors | 35.0 | 10.5 | |
| **factors in 4 bits, two passes** | 5.25 | 2.68 | Built |
| in 3 bits, and so more of them | 5.97 | 2.87 | Their own rounding joins the rest |
| the same with one pass | 6.51 | 3.23 | |
| in 3 bits, one direction after another | 5.52 | 2.72 | No better, and many more passes |
| the same, and then a scale for each column | 4.47 | 2.17 | **A lead:** a fifth less noise. In the gate it gained 0.001 |
| chunks of 1 Mi values | 3.66 | 2.50 | **A lead** for wide models. A state's chunks would be 4 MB |
| a quarter of a bit | 3.72 | 1.96 | A finer rest gains more for the bytes |
| a sixteenth of a bit, in 3 bits, one after another | 8.63 | 3.52 | |

Whitening with 8 shared directions on each side did about as well as factors of rank 8, and with 64 about twice as well. It costs no bytes, but the directions would be replicas' state.
In the gate it gained 0.018 after 600 epochs and **nothing after 3,000**, so it left the tree (it is in 1dba4433).

## What it costs

On one busy core, encoding takes 3.9 ns a value where 1 bit alone takes 1.1, and adding a part 1.3 where it took 0.7. Before [rounds overlapped](overlapped-rounds.md), that ate the shorter upload's gain:
184 epochs an hour against 190, with 200 online, on one seed. The five products are about a fifth of the processor's peak. Rows are not aligned, and nothing is fused, so that every CPU gives the same bits.

## Wrong guesses

- That the gate would show the gain. Its model's noise is only about twice the nominal, and at its width the same bits buy a rank of 1 to 3. There, factors gained 0.006 nats, and four times as many 0.013.
  **So the gate cannot approve the smaller codes that the first table suggests:** 1 of 16 with factors has about the noise of 1 bit without, on half the bytes.
- That a row with an exact zero could go without factors. Sums of bf16 gradients cancel exactly so often that most rows would. The decoder masks the product with the rest's zeros instead.
