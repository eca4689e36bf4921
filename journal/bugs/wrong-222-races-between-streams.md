# WRONG 222: work on a card was not ordered between threads

**Fixed.** Found by an independent test of the Python client, by reading.

## How it showed

It has never been seen, since no card has been used.

## Cause

The sums' thread could read the flag of an edit before the loop's stream had written it, and drop a sound sum. A load ran on another thread's default stream, so a loop on a stream of its own could compute beside it.

## Fix

A reader of the flag waits for the look that wrote it. A load runs on the loop's stream.

## Tests

The last two in `python/tests/test_cards.py`. They check the order of calls on the stand-in.

## Cost, and what is left

By reading, the sums' thread can also make a CUDA graph's capture fail, with an error. The guide says how to avoid that.
