# HANG 1046: `init` signed a source that serves a web page

**Fixed.** `init` fetches a shard from each source. Downloads go through httpx2, name what came instead of a shard, and heed `Retry-After`.

## How it showed

With the address of the model hub's web page as the source, volunteers waited for ever, and were told that its copy was damaged. A server that asked for a wait was asked again meanwhile.

## Cause

`init` checked only a URL's form, and any wrong bytes were called damage.

## Tests

`python/tests/test_sources.py`.
