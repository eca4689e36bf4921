# LOST 722: a power cut could take the folders that five commands make

**Fixed.**

## How it showed

An independent check of a record of real peers found it at aca1f257. By their traced system calls, `--spare FOLDER` and `export --follow` never synced the names of the folders that they made. A power cut could take the spare copy of an order's state, or all the exports.
Nor did `train` sync the name of its peer's folder, and `shard` and `service install` synced nothing.

## Cause

They made their folders with a plain `mkdir`. The code that writes states syncs only the folders that it makes itself.

## Fix

They use `create_synced_folder`, or `python/swarmstep/jobs/synced.py`. The cache of shards, the copy of a job's script, TensorBoard's files and the lab's folders stay unsynced, since nothing is promised of them.

## Tests

`python/tests/test_new_folders.py`. It does not cover `service install`.

## Cost

`shard` waits for the disk after each shard. That was not measured.
