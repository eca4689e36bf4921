# WRONG 2250: test rows reached the shards, while `shard` said that it skipped them

**Fixed.** An independent test of public data and models, by a model, found it.

## How it showed

A data set had `train.jsonl`, `test.jsonl` and `all.jsonl`. The shards had all 100 test documents, and the other 900 twice. A card's third split, files that the card did not list, a clone's sample subset,
a second format of the same text and Spark's `_temporary` folder went in likewise.

## Cause and fix

Any file that showed no split counted as training text. Once a card or a name says which files of a folder are for training, `jobs/splits.py` now gives the others no split, and `shard` lists them as skipped.
A clone's subset is chosen by the code that chooses the hub's.

The first fix went too far, as a test of it by a model showed. Any "train" in a name decided for the whole tree, so a folder with a subfolder for each source gave a tenth of its text.
And two formats that began alike were taken for the same, so a preview replaced the training file. Now a name decides only for its own folder, only if it is just `train` or has a twin,
and never among manuals. A second format is left out only if all its text is the same.

**Cost.** A folder that mixes a data set's `train.jsonl` with other texts now needs those named. A clone with several subsets and no default needs `--subset`.

## Tests

`test_once_a_card_or_a_name_says_which_files_are_for_training_only_those_are_read`, and the five after it, in `python/tests/test_whole_files.py`.
