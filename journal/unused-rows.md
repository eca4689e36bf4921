# Rows that no sample uses

A rotating codec spreads each block's noise evenly over its 256 values. Where a block holds the end of a used row and the start of an
unused one, the unused row gets a gradient of pure noise, and Adam scales that up to the learning rate. [codecs.md](codecs.md) knew that "a zero beside large
values" does not stay zero. We had not seen that this is most of an embedding whose width is no multiple of 256. Unused experts, positions and input columns are of the same kind,
and so is a row that one sample uses, beside one that all use.

| option | | |
| --- | --- | --- |
| Pad each row to whole blocks | a third more bytes at width 576, and four times as many at 64. No help for columns | not built |
| `int8` for embeddings | four times the bytes. Zeros stay, but a small row is still drowned | not built |
| Zero whatever is below the noise, at the step | biased, and changes how stored updates replay | not built |
| A mask, paid for with the block's lowest bits | fixed sizes, but four times the noise in a block with scattered zeros, and impossible at 1 bit | not built |
| **Gains after the chunk's codes** | sizes vary a little | chosen |

A *gain* multiplies a decoded value. It is zero where the encoded value was exactly zero. For a row whose peak is under a quarter of its block's (a sixteenth with `int8`), the encoder
multiplies the row by a power of two, and the gain undoes that. Gains follow from the values and not from the seed, so they add no bias. Owners apply each part's gains
before they add, and work out new ones for the sum. So a coordinate that is zero in every contribution is zero in the update, and a rare row takes no noise from the peers that did not use it.

Zeros are found in the data, in any pattern. Small rows are looked for only between the model's row boundaries. We first meant to search for those too, but a search cannot tell
the last five values of a large row from five outliers, and entries for outliers would make every heavy-tailed gradient longer.

A chunk without gains has the bytes and the hash that it had at 5a969e5. So stored updates decode as before, no codec has a new name, and runs that have begun gain when their peers upgrade.

## What it costs

`codec_costs rot2-4`, with `WIDTH`, `ROWS` and `VALUES`, at `opt-level` 2 on a machine that was fully loaded. Old and new ran alternately five times. Times are in ns a value: the best run, and the worst.

| gradient | bits a value | encode | sum, each part | decode the update | relative squared error |
| --- | --- | --- | --- | --- | --- |
| dense, before | 2.06 | 2.27, 3.26 | 0.24, 0.35 | 1.66, 2.71 | 0.132 |
| dense, width 576 | 2.06 | 2.12, 3.52 | 0.26, 0.40 | 1.72, 2.78 | 0.132 |
| dense, width 64 | 2.06 | 2.34, 4.90 | 0.22, 0.53 | 1.67, 3.91 | 0.132 |
| half the rows zero, width 576 | 2.09 | 2.10, 2.87 | 0.81, 0.86 | 1.69, 2.64 | 0.124 |
| the same, width 64 | 2.27 | 3.83, 6.78 | 1.63, 3.43 | 1.57, 2.70 | 0.081 |
| 1% of the values zero, at random | 2.47 | 3.98, 5.83 | 1.87, 2.70 | 1.56, 3.76 | 0.131 |
| half of them | 3.16 | 4.07, 6.84 | 1.75, 2.90 | 1.65, 3.14 | 0.066 |

A real gradient of distilgpt2, whose rows are whole blocks, grew by under 0.001%, and by 1.3% when we shifted its rows by 100 values. One of all-MiniLM-L6-v2, of width 384, grew by 0.2%.
**Scattered zeros are the dear case,** as from dead ReLUs or underflow in fp16: up to a bit a value more, and an owner
must rotate each such block back by itself. `init`'s estimate and the forecasts leave that out.

With an embedding of width 576, of whose rows seven in eight are never used, AdamW moved the used rows by 1.4e-4 in 20 epochs, and the others by exactly zero. A row that is
a million times smaller than its neighbours has under four times the relative squared error of one that has none, at widths from 8 to 576 (`crates/tensor/tests/rows.rs`).

## What is left

- Small *columns* still share their neighbours' noise, and so do small rows of under four values. Exact zeros are safe anywhere.
- The test of bias failed at first, for a block with two spikes at 1 bit. Its bias is 2.3e-6 in squared error, as it always was. But the noise that hid it, which was in the other 254 values, is gone.
- The loss was not measured again: `bench.codecs` gives the codec no rows.
