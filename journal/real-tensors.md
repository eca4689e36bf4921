# A module's real tensors, and published files

## The problem

A run's tensors were whatever `state_dict()` gave. Four faults followed:

- A buffer with `persistent=False` was not loaded, so one state hash gave two outputs.
- A parameter that a hook detached or left out was never trained.
- `from_pretrained` leaves parameters in a mapped file, unaligned for distilgpt2, and the first load raised `TypeError`.
- `init` took published files that no model then fitted.

## What a run follows

The modules' own tables of parameters and buffers. `state_dict()` now only gives names, and extra state. A buffer is
looked up at each use, because `.to()` and plain assignment replace it.

Unsaved buffers are in the state, under `__unsaved__.` and their name. That needs no new encoding. We weighed keeping them
in the file's metadata, which would let every export carry them, but a header holds 100 MB and rotary caches can be
larger. So only `export --optimizer` has them. They are not averaged: they are often caches or hidden states, which a reset
after each batch would break. **What is left:** a run from a published file or a plain export has none, and a peer
whose own could be random is only warned.

Staging each load through a copy would have cured the `TypeError`, but a read-only map would still crash, and a shared one
would write to the user's checkpoint. So such tensors are moved to PyTorch's own memory once.

A parameter counts as edited only if its hash changes. PyTorch's count of writes was compared too, so CLIP's idle clamp
dropped every batch. A clamp that does change a value still drops the batch: the run cannot apply it to the sealed state.

## Published files

`init` has no model to compare with, so it guesses only where a guess is safe: BatchNorm's statistics and a few constants
by name, causal masks by value, and a head that is a copy of an embedding. Tying all equal tensors would be wrong, as
`nn.TransformerEncoder`'s layers begin equal.

The rest is settled when a model joins: one prefix, old names, and tensors that it lacks. That last leniency is a clause of the
charter, since a run from `save_weights` has an exact list and should refuse a model that lacks anything. A missing
layer of a numbered stack is refused in either case.

Each file below was the `weights` of a run as it is published. After one step of SGD its logits were compared with one process's.
`from_pretrained` of the export then gave the peer's logits exactly.

| file | largest difference |
| --- | --- |
| distilgpt2 | 3.4e-5 |
| t5-small | 2.7e-5 |
| distilbert-base-uncased | 2.6e-5 |
| SmolLM2-135M-Instruct (bfloat16) | 4.9e-5 |
| resnet-50, in training mode | 2.3e-5 |

## No export suits every call

For a tied model a strict `load_state_dict` needs every name, and `safetensors.torch.load_model` refuses all but one.
The default stays with the first, and `--tied-once` serves the second. `from_pretrained` takes the default.
