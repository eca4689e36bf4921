# WRONG 2262: `eval` takes an earlier run's training text for held-out text

**Open.** A test of the fix of [WRONG 2255](wrong-2255-job-in-force-forgotten.md), by a model, found it.

**What a user can do.** Keep one held-out set for all the runs of a model. Give `eval` a peer's `--dir`.

## How it showed

One run trained on added data for 80 epochs, and a second resumed its export without that data. `eval` of the second printed a held-out loss of 2.31 on it, where unseen text gave 2.45.

Within one run, added text in shards of another size is refused only with a peer's folder, since only that has the sources to compare with.

## Cause

An export records only its own run's added data sets, by their indexes' digests, and `init` does not carry those on.

## What could be done

No fix has been tried. An export could record a digest of each set's first rows, the job's own too, and a resumed job could keep that list.

## Test

`test_the_text_of_the_run_that_is_resumed_is_no_held_out_text` in `python/tests/test_mixtures.py` is an expected failure.
