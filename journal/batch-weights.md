# A batch's weight

The usual loss of a language model is a mean over tokens, and the swarm weighed batches by rows. With padded rows the
step was then not the one that one process takes: a real model's was off by 13%. The target must still count rows, since
rows are what has ids and must not repeat.

So a batch has a weight, by default its samples. A pile is the sum of weight times mean gradient, and the second level
divides by the sum of the weights. The question was where the weight travels, given that stored seals must keep their bytes.
The options were compared on paper, and only the last was built.

| option | for | against |
| --- | --- | --- |
| Scale the gradient by the batch's tokens a row over a constant | no change to the protocol | the divisor is wrong unless the constant is the epoch's mean, which nobody knows in time |
| One more coordinate of the gradient | the sums carry it | every owner needs it, and a lossy codec rounds it |
| In the parts' labels only | the seal is untouched | the seal's loss cannot be weighted and its update cannot be recomputed. No id covers the weight, so each chunk needs a divisor of its own |
| **A third variant of the contribution's optional loss** | the seal records it, and ids cover it | a folder with such a seal needs format 5 |

We had begun from the rule that `Contribution` cannot change, and designed the third. But an `Option` is stored as an enum
of two variants, and a third can follow. A contribution whose batches all weigh their samples has the bytes and the ids that it
had at 5a969e5. One with a weight has nine bytes more.

## Details

- **Owners work the divisor out themselves.** A part's label has its input's samples and weight, and the id under which
  the owner files it is a hash of both. A false label gives an id that no set names. `Set` is as it was.
- **Weights are f64, added in the seal's order.** Counts of tokens are exact, and so the divisor of a run without weights has the same bits as before.
- **Limits bound the mean.** They were `gradient_limit` times the samples, which would refuse a gradient that is multiplied by 4,096 tokens a row. Now they are
  times the weight. A batch may weigh up to 1e12. Below 1e-25 it counts as zero, because the product would underflow.
- **A batch of weight zero counts its rows and nothing else.** Cross-entropy over no tokens is NaN, so its gradient is not
  read. An epoch of only such batches takes a step with a gradient of zero.

## What was checked

Three real peers match NumPy's weighted mean to 1e-5 at f32 with weights from 0 to 40,000 a row, and within each codec's noise with units of 1e-4 to 1e9
(`python/tests/test_updates.py`). Seventy peers in several groups, of which some freeze, get the exact state (`crates/protocol/tests/hostile/weights.rs`).
`make outside CASE=weights-and-clipping` recomputed 20 of 20 updates, on one seed.

A member can claim any weight, and so outweigh all others, within `gradient_limit`. It could do much the same by claiming samples.
