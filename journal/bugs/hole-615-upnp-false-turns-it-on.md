# HOLE 615: `SWARMSTEP_UPNP=false` turns port forwarding on

**Fixed.** Only `1` turns it on, and any other value turns it off.

## How it showed

An independent test of the operator's tools found it. With `false`, `off` or an empty value the router opened a port, and the folder forgot an earlier `--no-upnp`.

## Cause

Anything but `0` counted as on.

## Tests

`test_limits_and_switches_outlast_trains_that_fail_until_they_are_set_again`, in `python/tests/test_volunteers_limits.py`. The finder's case with a mock router was not played again.

## Cost

Whoever has set it to `true` or `on` must write `1`.
