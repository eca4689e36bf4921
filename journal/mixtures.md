# Adding data to a run that goes on

**The problem.** A job's shards were fixed in its charter. To add data, or to anneal on better data, took a new run and new invitations. And a dead source showed only in volunteers' terminals.

## The options

Only the last was built.

| option | |
| --- | --- |
| Keep the sample ids, and let a rule give some of them to the new data | It needs no change to seals. But trainers walk at unrelated places among the ids, and those fall on a small data set at random. That gives 63% distinct rows in its first pass, and rows that count twice in an epoch |
| Add the new rows to the open pass | The shares then follow from the sizes, and a trainer reads one data set for hours |
| **Each data set has its own ids, leases and passes** | Chosen. A weight says only how fast each is drawn, so no change of it can repeat a row |

## The design

- A sample's id is its data set's number times 2^48, plus its row. A number never goes to other data, so old seals keep their meaning.
- `Change::Data` has the rows, the hash of the index and the hash of the sources. Volunteers fetch the index from those: in the job's text there would be room for only 7,000 shards. Each data set is a setting by itself, so amendments can come in any order or be withdrawn.
- A seal's leases go by the mixture of the epoch after it. So a skip can rest a data set whose source is dead, though no epoch can close.
- Each batch has the shares to within about a row (`training/rows/mixed.rs`). A trainer that cannot get one data set waits, since going on would change the mixture unsaid.
- An added data set gets a sixteenth of its rows in an epoch at most, and the first gets the rest. `amend` refuses weights that would need more. The rule is there so that no mix of amendments can stall a run.

**Word of a shortage** is signed and gossiped (`net/shortages.rs`). It is repeated while it holds, and believed for a minute. It has no free text, as strangers may send it. We did not have `status` try the sources itself: a rate limit or a folder may fail only for volunteers.

## Measured

    cargo test -p swarmstep-protocol --test hostile passes::added -- --show-output

In virtual time, eight trainers that differ tenfold each restart every 15 epochs or so. Two data sets are added, and the weights change three times. One seed at each staleness:

| weights | shares of the counted samples, in the run that is further off |
| --- | --- |
| 70, 30 | 70.05%, 29.95% |
| 1, 0, 1 | 50.12%, 0, 49.88% |
| 5, 4, 1 | 50.06%, 39.90%, 10.04% |

Across all those changes, 99.0% to 99.7% of each data set's first pass was distinct, as in a run with one. Leases took up to 148 bytes a member in a stored seal, with three data sets.

## What it does not give

- An open run cannot add data. A stranger's whole contribution would be refused once it had used up its lease of one data set.
- Only a job with shards can add data, and a run cannot begin with a mixture. Amend it before anybody trains.
- A new data set reaches a trainer with the next seal, so at staleness 1 the shares hold an epoch late.
- `eval` and `--held-out` refuse the run's first shards as held-out text, and not added ones.
- An export knows nothing of added data, so a run that goes on from it must add that again.
