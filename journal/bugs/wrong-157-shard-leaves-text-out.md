# WRONG 157: `shard` left text out, unsaid

**Fixed.** It follows links, and says what it read and what it skipped.

## How it showed

An independent test of the volunteer's commands found it. A linked folder was left out. Of a data set in Parquet, only its README was taken.

## Cause

`rglob` follows no link and hides errors, and `shard` complained only if no file at all matched.

## Fix

`jobs/corpus.py` walks the folders itself, and reads each place once. It refuses a broken link, an unreadable folder, a folder in which only a README or a licence stands
beside other files, and a named `.json` file. It lists what it skips by kind.

## Tests

`test_linked_folders_are_read_once_and_a_broken_link_is_refused` and `test_a_data_sets_readme_is_not_taken_for_its_text`, in `python/tests/test_corpus.py`.

## Cost, and what is left

A folder with links gives other shards than before.
