# LATE 1500: a newcomer was late where rounds keep the uplinks busy

**Fixed.** The fix has been run only in the simulator.

## How it showed

With 128 real peers at 400M, 8,192 samples an epoch and a tenth killed, three newcomers took up to 74 s to get in step, and one broke promise 4. Simulated ones took up to 63 s.

## Cause

A cable downlink needs 50 s for the state, so it has ten to spare. Busy donors gave it an eighth of their bytes, and the download stood still at every seal.

## Fix

A newcomer claims a share of each donor's uplink, which grows as it falls behind the minute. Its download goes on through a seal. [The journal](../newcomers-first.md) has the figures.

## Tests

`newcomers_on_cable_are_in_step_in_a_minute_though_short_rounds_keep_the_uplinks_busy`, in `crates/lab/tests/uneven.rs`.
