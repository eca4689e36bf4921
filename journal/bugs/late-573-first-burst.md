# LATE 573: a first burst is taken for the uplink's speed, so nobody punches holes

**Fixed.**

## How it showed

The outside check's `punched-storm` failed now and then. With seed 10407 at aca1f257 only 48 kB went through holes. No promise was broken.
Earlier runs had taken uplinks of 1.5 MB/s for 5 and 36 MB/s.

## Cause

This is read from the code. A token bucket lets a link's first chunks through at once. That estimate opens the window so far that the link never seems full, and an estimate fell only while the link was full.

## Fix

An estimate that rests on under 512 kB is replaced if the next 512 kB take three times as long as it says (`transfer/speed.rs`).

## Tests

`a_first_burst_is_believed_only_until_more_bytes_have_been_timed`, in `transfer/tests.rs`.

The real case, `python -m outside --case punched-storm`, was played again at 6e012453 with seeds 10407 to 10410, under a load of 90 to 140 on 32 cores. All held, and 538 to 637 MB went through holes, where the case demands 5.
Under Muon, with seed 10407, it was 99 MB. No play was left out.
