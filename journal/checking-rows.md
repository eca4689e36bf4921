# Checking every row, and showing none

## The problem

A sample's id is a place in one shuffle of the rows, so "no sample counts twice" holds only if all peers have the same rows in the same order. The first
fingerprint ([WRONG 1](bugs/wrong-01-data-sets-of-different-lengths.md)) compared 32 rows, once, by a sketch of each. It had four faults, and ten rounds of patches had not removed them.

- Two swapped rows passed, and so did any change after the first batch. Six expected failures said so.
- A sketch of a row with up to 32 values *was* that row, with some signs flipped. All 32 sampled rows of a token array were read back exactly.
- A `datasets.Dataset`, the usual home of a language model's rows, could not be fingerprinted.
- Without a fingerprint nothing was compared.

## The design

One pass hashes every row (`crates/python/src/row_hashes.rs`). The fingerprint has a root of those hashes for each of up to 256 shards. A peer makes the same pass
at its first start, keeps the hashes in its folder, and checks each row as it is drawn. A row that does not match brings a new pass, which decides. So that file needs
no checksum and no sync: damage costs one pass.

A row is hashed in the narrowest type that holds it exactly. So a `uint16` file, an `int64` tensor, a list and an Arrow column of the same tokens match.

### Rows that are nearly the same

| option | why not |
| --- | --- |
| Fall back on the 32 sketches, as first planned | They are the leak |
| Hash each sampled row's rounded values | A short row is guessed by trying all values |
| Roots of the data rounded to float32, float16 and bfloat16 | Another machine's arithmetic moves some value across a rounding boundary in any large set |
| **32 sums over all rows together** | Chosen |

Each value goes into one sum with a pseudo-random sign, so two sketches differ by about the distance between the data sets. What is summed is the value's logarithm, taken from its bits. Rounding
then moves a Unix time and a small feature alike, which replaces the old second comparison with scaled-down sums. The allowance is 2^-16 as a root mean square for float32, 2^-36 for float64, and one
unit of the last place where one side is narrower. One other row in N moves the distance by about N^-1/2. By that estimate it shows in up to 10^9 rows at float32, and only up to about 10^4 if
just one side is bfloat16. An exact reordering always shows, by a hash that ignores order.

Paths get further roots, with the folders that all have left out. If only the names after the organiser's shared folders match, as on two disks, the peer warns and goes on.

### What a fingerprint shows

Nothing in it follows from only a few rows. The first draft still had three leaks.

- A root of a nearly constant column, such as a rare flag, can be guessed. Such a part now has none of its own. Its root is hashed together with the unpublished whole of another part's.
- So can a shard of sorted data. It gets the same treatment, and so cannot be checked without the other shards.
- A dictionary key that few rows have is content, and was named as a part. Such rows are now hashed whole.

Whoever can guess a whole shard, or a whole column, can confirm the guess. Any check that a volunteer can run allows that.

### A `Dataset` with code of its own

Running that code broke sound loops twice, so it is still never run.

| option | why not |
| --- | --- |
| Refuse all such data sets | It breaks sound loops |
| Have the loader fetch a hidden batch of known rows | An augmented row cannot be told from another row, unless the fingerprint describes single rows |
| **Find the plain data that it refers to, and watch what the loader fetches anyway** | Chosen |

It is refused only on proof: it holds exactly the run's rows in another order, or the loader gives exact rows of the run that were not drawn. Whole rows must match. A rule for single parts would refuse a
forecasting loop, whose target is another row of its series.

### Without a fingerprint

From version 3004 [the first trainer's fingerprint is the run's](one-reference.md). This is what earlier runs do.

Trainers exchange signed digests of up to 1.4 kB (`crates/node/src/net/row_digests.rs`). They go beside the protocol, so no round waits for one, and any peer passes them on, since two trainers behind routers have no link.
A digest covers at most 65,536 rows. Nobody has asked for this check, so it must not cost a pass over a large file at each start.

| who is right | why not |
| --- | --- |
| Whoever came first | One early volunteer with other rows shuts everybody out |
| Always the organiser's peer | This was built first. One mistake of the organiser's would then end every volunteer's loop |
| **The larger number of volunteers, and the organiser in a tie** | Chosen. A refused peer shows no digest, so those who come one by one never add up |

## Measured

A 32-core machine that others kept at a load of about 50, with warm caches. "First start" is the range of three runs. A batch has 32 rows. Memory is the growth of the process's anonymous memory.

| data | `save_fingerprint` | first start | later starts | each batch | memory |
| --- | --- | --- | --- | --- | --- |
| 1,024 rows of 128 tokens | 0.01 s | 2 ms | 0.1 ms | 0.02 ms | 0 |
| 2.1 GB memmap, rows of 1,024 `uint16` | 0.34 s | 0.35 to 0.44 s | 1 ms | 0.05 ms | 64 MB |
| 1.1 GB of `int64` tokens | 0.14 s | 0.15 to 0.16 s | 0.3 ms | 0.04 ms | 11 MB |
| 1.1 GB of `float32` | 0.65 s | 0.18 to 0.20 s | 0.4 ms | 0.3 ms | 96 MB |
| the same, with `float16` at the volunteer | 0.93 s | 2.9 to 3.1 s | 0.5 ms | 0.15 ms | 79 MB |
| `datasets.Dataset` on disk, a million rows of 128 tokens, a label and a text | 0.61 s | 0.50 to 0.60 s | 3 ms | 1.7 ms | 92 MB |
| the same after `shuffle()` | 3.5 s | 4.1 to 4.5 s | 2 ms | 1.4 ms | 159 MB |
| a million paths, under another folder | 4.4 s | 4.3 to 5.4 s | 0.2 ms | 0.02 ms | 118 MB |
| 100,000 dictionaries with lists of 128 tokens | 1.8 s | 1.2 to 1.4 s | 0.5 ms | 0.3 ms | 111 MB |
| 10^8 rows of one token | 5.4 s | 5.6 to 7.3 s | 0.6 ms | 0.02 ms | 11 MB, and 800 MB of disk |

NumPy sums the warm memmap in 0.07 to 0.12 s, so hashing is within three to five times of only reading memory. From a cold cache, reading the file took 1.07, 1.76 and 1.79 s, and `save_fingerprint` 1.68, 1.60 and 1.61 s. So the disk is the limit.

Two first guesses were wrong. Reading one shard at a time took 20 to 26 s for the shuffled table, since each read touches all its record batches: reads are now 32 MB whatever the shards.
And each shard's root kept a view of its last hashes, which held 480 MB for the 10^8 rows.
