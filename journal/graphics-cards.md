# `step()` on a graphics card

Parameters are now checksummed after every batch, in place of the comparisons here: see [minimize](minimize.md#edited-parameters).

## The problem

For each batch `step()` copied every gradient to the host, and copied and hashed every parameter, frozen ones too. At 400M that is 3.2 GB over the bus, with the card idle.
Reading the driver showed a second stall: the thread that encodes a contribution also handed out batches, so a trainer stood still for the whole encoding, once an epoch.

## The roofline

One pass over 400M `float32` values is 1.6 GB: 4 ms on a home card of 400 GB/s, and 130 ms over PCIe 3 at 12 GB/s. These are worked out, not measured.

| on a card, for each batch | passes over its memory | passes over the bus |
| --- | --- | --- |
| one in-place add, the floor | 3 | 0 |
| before | 3 | 2, unpinned, and the host's own five passes |
| now: find the peak, add, zero the gradients | 1 + 3 + 1 | 20 bytes |

Once an epoch the sum goes out beside the next batch, and the parameters come in, which stops the card for about 1% of a 15 s epoch.

## How the node learns of a batch

Nothing can be taken out of a sum, and the node must know which sum a batch belongs to before it is added. Only the device knows whether it is sound.

| option | why not |
| --- | --- |
| Wait for one small verdict at each step | The card idles while the host prepares the next batch. It stays as the path for streams, for averaged buffers, and for a CPU, where it is free |
| Tell the node one batch late | The node can cut a sum that already has a batch which it has not heard of. Holding that batch aside takes a fourth copy of the model, 6.4 GB in all, and `tag` would be a guess |
| **Tell the node at once, and revise the contribution when it is gathered** | Chosen. A late drop leaves a contribution short, which costs a top-up. So the 16 batches after one are judged first |

The device's verdict is the only one: the host reads the flag that gated the add, and never works it out again. A contribution names a batch only if Python has confirmed it, so an interrupt between the two loses a batch and nothing else.

- Multiplying by zero does not keep a NaN out, and `where` costs two more passes. PyTorch's fused SGD is an add that a flag on the device can skip. On a CPU it took 88 ms for 105M values where `_foreach_add_` took 42, so it is used only while the verdict is unknown.
- On a CPU `_foreach_norm(inf)` took 390 ms for the same values. So the peak and the checksums have Rust kernels there. All else is one path.
- I expected a peer to hang if its last allowed contribution was revised short, and wrote a rule that computed it again. A test showed that peers run out of contributions without any revision too, and that a new roster ends that after 40 s. The rule went.
- One test hung now and then. The likely cause was a race that reading the code showed: a step could hand over the sum that its own batch was about to join, which lost that batch uncounted.

## Edited parameters

Comparing them at each step is one more pass over all parameters, and for LoRA a thousand times the add. They are now compared before a sum leaves and before a load, and at once if PyTorch has counted a write.
The first comparison runs on another thread, in mid-batch, so a loop that perturbs its weights between steps, as SAM does, can look like an edit. Any edit that costs a sum therefore makes every later step compare, and the loop loses one contribution at most.
That alone missed an edit through `.data` that spans a step and is then undone, as when averaged weights are swapped in for too long. So each step now also compares about 64 values of each tensor, and keeps the result on the device until the next full comparison.
An edit of a few values can still slip through. Catching that takes a full pass at each step, or a subclass of `Parameter` that watches `.data`, which would not see a view that was taken earlier. Neither was built.

The checksum is a dot product of the values' bits with odd 64-bit factors. A plain sum of the bits would miss a change of two signs. It is the same on every device, or `model.to("cuda")` would look like an edit.

## Measured

No card could be had, so there are only figures for a CPU. They are from `python -m bench.step`, with `--row-bytes 2 --steps 5` at 400M, on a development build.
The machine had 32 cores and a load of 80 to 190, so they are rough. Each is one run's median. PyTorch had one thread, and the Rust kernels take up to four.

| ms | one add | `step()` before | `step()` now |
| --- | --- | --- | --- |
| `small` | 0.08 to 0.13 | 2.3, 1.8, 2.2 | 2.2, 2.4, 2.1 |
| 100M (before: on an idle machine) | 32, 41 | 163 | 86 |
| 100M with LoRA (likewise) | 0.16 | 74 | 6.2 |
| 400M | 137 to 283 | 789, 1,090, 1,548 | 492, 272 |
| 400M with LoRA | 0.55 | 425 | 18 |

A full step is 2.0 to 2.3 adds of its own run, and the goal was 1.5. Zeroing the gradients is 0.9 of an add by itself. LoRA's gain is all from comparing less often, and what is left there is Python's time for each tensor.
The changes were not timed apart otherwise. At 400M the process peaked at 8.9 GB before and after, with no epoch closed.

## Not done

- On a CPU, zeroing could be fused into the add.
- Loading beside the next batch would take another 1.6 GB of the card, for about 1%.
- A pinned copy of the whole sum would free the card's sooner, for 1.6 GB of the host's 12. Four pieces of 16 MB are used instead.
