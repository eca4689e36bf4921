# HANG 114: `init` signed URLs that `train` could not fetch

**Fixed.** Blanks, accents and queries work, also in runs that are signed already.

## How it showed

An independent test of the volunteer's commands found it. No shard came from a URL with `ü`, a blank or `?sig=`.

## Cause

The file's name was put at the end of the URL, and nothing was quoted.

## Fix

`jobs/sources.py` takes the URL apart. `init` uses the same code, and refuses a URL with no host, a password or a `#`, and a relative folder that is not there.

## Tests

`test_a_url_may_have_blanks_accents_and_a_query`, in `python/tests/test_shards.py`.

## Cost, and what is left

`init` does not ask the server, since the shards may be uploaded later.
