# HANG 112: damaged shards cost 300 MB a minute, for ever

**Fixed.** A server that keeps failing is asked ever more rarely.

## How it showed

An independent test of the volunteer's commands found it. With all shards damaged, `train` fetched 146 in a minute.

## Cause

The wait before a retry was for each shard.

## Fix

From its fourth failure in a row, a server has a wait too, which doubles from 5 s to ten minutes.

## Tests

`test_a_server_whose_shards_are_all_damaged_is_asked_ever_more_rarely`, in `python/tests/test_shards.py`.

## Cost, and what is left

Such a server still costs two shards in ten minutes.
