# One command for a volunteer

**The problem.** Tried as a new user, training took a script from the organiser and the whole data set. Somebody who cannot
program could not train at all.

**Where the job lives.** In the charter, as one clause of JSON that only Python reads. The invitation names the charter's
hash, and every member already serves the charter, so the job is signed and delivered with no new message. Agreeing to a
run's id is agreeing to its job. The other design, a hash in the charter and a bundle that peers serve, would allow jobs
of over 8 MB and of many files. It was not built, since it needs a transfer of its own.

**Who reads `[job]`.** Rust parses `run.toml`, and calls back into Python for what needs `transformers`. So there is one
parser, and Python's refusals name a line too. Rewriting the file in Python first would have lost the lines, and Python
3.10 has no TOML reader.

**Few shards at a time.** A sample's id was a position in a shuffle of all rows. Take 5,000 shards of 2 MB, each of 1,953
rows of 512 tokens, and a peer that computes 64 rows an epoch. These figures are arithmetic:

| design | a peer's download, an epoch | |
| --- | --- | --- |
| keep the shuffle | 64 shards, or 128 MB | until it has cached everything |
| shuffle the shards, and the rows within each | 66 kB, and 2 MB more if its lane has moved | a lone peer trains on one book for 30 epochs |
| shuffle when the shards are written, and take ids as rows (chosen) | the same | the organiser needs spare disk, once |

[Lanes](distinct-rows.md) move when the roster changes, so under churn a peer may fetch a shard in every epoch. That is why
a shard is 2 MB, and not the usual hundreds. The next shard is not fetched ahead, so the device waits for it.

**A stall that this design brings.** A lane can lie wholly in one missing shard. A peer left its lane only after it had
used its rows up, so a lone trainer would have skipped for ever. Now it also leaves after drawing the whole lane and using
none of it. That was found by reading, and applies only to runs with shards.

**A wrong guess.** `trust_remote_code=False` and `use_safetensors=True` looked like all that is needed to run nothing. But a
config can itself name a kernel on the hub (`attn_implementation`), a quantizer, or a file of weights. Such keys are now
dropped at any depth, on both sides. A list of keys can fall behind `transformers`, so the volunteer's process also turns
the hub's client off.

**The batch size** comes from what one row's forward pass saves, and not from trying sizes until one fails, since a host
that runs out of memory is killed and gets no error. The factor of three for the backward pass is a guess, and no graphics
card has been tried. A card that does run out halves its batch.

**Tried on distilgpt2,** once. Three volunteers on one machine's processor each ran `swarmstep train`, for 30 epochs of 16
rows of 64 tokens of Python's standard library. The run had AdamW at 1e-4 with linear decay, staleness 0, and the codec that
`init` chose, `rot2-4`. The 25 shards were on a web server on loopback, and all three together made five downloads. They
counted 159, 161 and 162 samples.

| | loss on 96 rows of other files |
| --- | --- |
| before | 3.463 |
| the swarm | 2.638 |
| one process, three seeds | 2.618, 2.595, 2.607 |

So the swarm is 1.2% above their mean, which misses the aim of 1%. The comparison has a flaw that favours the one process:
its decay began a step later, which gave it 7% more learning rate in all.

`python -m bench.finetune` repeats it with equal schedules, and 192 held-out rows. From 3.295 the swarm reached 2.469 in one
run, and one process 2.445, 2.446 and 2.438. That is 1.07% above their mean, and still a miss. With `codec = "int8"` one
run reached 2.445, which is 0.09% above. So the codec was [the likely cause](#why-two-bits-lost).

Large data sets have since been given [passes](distinct-rows.md#passes) in place of lanes.

**Stepping aside** goes by other programs' processor time, which can be read in the same way everywhere. The keyboard would take code for each desktop, which we could not try.
It is off by default, since a machine that always runs something else, such as a second trainer, would never train. It was tested only with made-up counters.

## Why two bits lost

**The guess was that three contributions average out too little noise. More hardly help.** One process took the same 30 steps through the Rust codecs, by `bench/codecs/exchange.py`, which protects no small rows. These are one run each, on the same rows:

| codec | contributors | held-out loss | over `f32` |
| --- | --- | --- | --- |
| `f32` | 3 | 2.4515 | |
| `rot2-4` | 3 | 2.4621 | 0.43% |
| `rot2-4` | 8, and so other dropout masks | 2.4604 | 0.36% |
| `rot2-4`, but the tied embedding exact | 3 | 2.4586 | 0.29% |
| `rot4-4` | 3 | 2.4555 | 0.16% |

A pretrained model's gradient is very uneven. At the first step, 3 of the embedding's 768 columns had 91% of its energy. A rotation spreads a block's noise evenly, so `rot2-4` added 14% to the whole tensor, but 440% to its median column.
For the MLPs' first matrices that was 10% and 75%. Adam divides each value by its own size, noise included, so those columns learn more slowly. The embedding accounts for only a third of the loss.

A gain for each column might mend that at two bits, but is a new format, and was not built. `init` now stops at `rot4-4` for a job's `model`, which costs a third more traffic, where `int8` would cost 2.6 times as much.
Other files keep their codec, since they are older than this choice.

With that default, `python -m bench.finetune` reached 2.4504 in one run: **0.30% above one process's mean.** The volunteers counted 152, 165 and 164 samples. One process's seed 0 gave 2.445 again.
The real swarm's 1.07% is more than the table's 0.43%. Each run draws other rows, and the table's `f32` is itself 0.35% above that mean, so chance may explain it.
