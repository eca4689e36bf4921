# HOLE 106: the service dropped `SWARMSTEP_DHT=0` and `SWARMSTEP_UPNP=0`

**Fixed.** The unit has the switches, and the folder remembers them.

## How it showed

An independent test that followed up earlier leads found it. The unit had neither, so both would be on at boot.

## Cause

They lived only in the environment, which a service does not inherit.

## Fix

`caps.json` keeps both, for `train`, `join` and Python loops. The unit also gets swarmstep's variables but the invitation, proxies and visible devices, and only its owner
can read it.

## Tests

`test_the_service_has_the_switches_and_paths_and_leaves_caps_to_the_folder` and `test_limits_and_switches_outlast_trains_that_fail_until_they_are_set_again`, in
`python/tests/test_volunteers_limits.py`.

## Cost, and what is left

To turn one on again takes a start with `SWARMSTEP_DHT=public` or `SWARMSTEP_UPNP=1`. A unit that is installed already is not changed.
