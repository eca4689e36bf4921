# Sharding a real data set

**The problem.** `shard` tokenized into a temporary file, so a kill or one bad line in the last file cost all the work. Reading, the tokenizer and the framing took turns, so cores stood idle. It could use only one machine, and only files that were on it.

## The design

- **Blocks of 256,000 letters go to worker processes,** and their tokens are written in order. A worker has only the tokenizer's backend, so it starts without `transformers`.
- **A block may begin inside a document,** and whether it needs a start token then depends on the block before. The worker assumes the usual, and the first process does the block again if that was wrong.
- **A log in SQLite** says how many tokens are synced, with a hash of the options and of the files begun. The last entry whose hash still holds is where a new try goes on. SQLite also gives the lock.
- **A part is a stretch of whole files, and holds tokens and not shards.** So the merge shuffles over all of them, and gives the bytes that one machine gives.
- **A data set on the hub is laid out as empty files,** so the rules for folders choose among them unchanged. Each is fetched while the one before is read.

| not chosen | why |
| --- | --- |
| The tokenizer's own threads, with reading on another | Lists of ids are made under Python's lock |
| A file for each worker | One large file would use one core |
| Each part writes shards, and the merge joins the indexes | Trainers read neighbouring rows, so an epoch would come from a few parts |
| A shuffle that takes no memory | It would change the order, and lost shards could not be made again. The order takes four bytes a row: 800 MB for the largest data set |
| `datasets` in streaming mode | A large dependency, and it would read the hub's files by other rules than local ones |

## Measured

    python -m bench.shard gcide.dict.dz OUT --copies 1 10

GPT-2's tokenizer, on 108M tokens of JSON lines. Old and new ran in turn on two cores of a machine that was busy with other work, so the seconds are rough. Both gave the same shards.

| | million tokens a second | a core-second | peak memory of all processes, at 11M and 108M tokens |
| --- | --- | --- | --- |
| the tokenizer alone, on text in memory, making no lists | 1.56, 1.09, 1.75, 2.00, 0.84, 1.80 | 0.72 to 1.02, mean 0.89 | |
| before | 0.95, 0.60, 0.66 | 0.62, 0.50, 0.51 | 751 to 814 MB, and 1,143 |
| after | 1.22, 1.26, 1.18 | 0.68, 0.71, 0.68 | 869 MB, and 871 |

So it runs at about 77% of the tokenizer's speed. Starting takes 4 core-seconds, the first process another 4 to 6 for the reading, and a worker spends about a tenth on lists and framing.
**What stands in the way:** the first process reads some 20M tokens a second, which by these figures feeds about 25 workers. More than two cores were not measured, nor was a shuffle larger than the memory. `--part` gets round both.
