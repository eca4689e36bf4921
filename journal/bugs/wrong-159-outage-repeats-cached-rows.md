# WRONG 159: in an outage the cached rows were trained on again and again

**Fixed.** In an outage the trainer keeps its batch, and waits.

## How it showed

An independent test of the volunteer's commands found it. After 45 s of errors, 2,768 rows had counted, of which 990 were distinct.

## Cause

Rows that could not be read were skipped, 200 batches a second, which used up the pass.

## Fix

A shard is left out only once another, chosen at random, could be fetched, and it has then failed again.

## Tests

`test_in_an_outage_a_trainer_waits_and_leaves_no_rows_out`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

A trainer is idle in an outage, and for up to ten minutes after a long one. A lost shard costs two more downloads.

## Attacks

An independent test found two regressions before the release. Both have tests in `python/tests/test_shards.py`.

- One damaged shard in a `--shards` copy stopped the trainer for good, if the run's own source was out of reach. A folder that has nine tenths of the shards is now probed too.
- With a server that failed 30% of its requests, a trainer made 65 epochs in 90 s where 31daad28 made 294, in one run each. Three probes in a row may now fail before the first wait.

A lowered cache kept to its size, and training went on 6 s after a short outage.
