# LOST 11: in an old run, `export` and `recover` time out on the log of handovers

**Fixed.** A visit lasts for as long as the log keeps coming, and chooses nothing before its end.

## How it showed

The review of b89677d found it.
With half a year's handovers, 17,500 and 69 MB, `export --dir` said "no peer has answered" beside a running peer, and `export --invitation`
and `recover` gave up on 10 Mbit/s uplinks.

## Cause

The visitor's patience began before it had checked its own folder's log, and only chunks renewed it. On thinner links two more things went wrong.
A part of the log that took over 3 s made the survey count as complete, on an anchor that was months old. And every peer was asked for the
same part twice a second, so the answers piled up on their uplinks.

## Fix

The patience begins at the first tick, and does not run while a long log is coming. The survey is not complete until that has ended, or has
not moved for 30 s. A peer is not asked again before it has answered. One peer is asked for the log, and another every 6 s in case it is quicker.

## Tests

In `crates/protocol/src/client/tests/in_time.rs`, in virtual time: `a_run_that_is_half_a_year_old_is_exported_recovered_and_rolled_back`,
`on_thin_links_a_long_log_is_fetched_to_its_end_and_not_from_everybody`, and the test of a folder's own log.

## Cost

None in a young run. The whole log is still fetched and checked, which takes about a minute at 10 Mbit/s for each half year. A peer that
falsely says that it has more holds the visit up for 30 s.

## Attacks

Each part of the fix was taken out in turn, and each time a test failed. A long log was not tried with real processes.
