# LATE 109: a relative path gave a service that could not start

**Fixed.** Such a unit starts in the folder in which it was installed.

## How it showed

An independent test of the volunteer's commands found it. With `--held-out held-out` the unit's command exited with 2.

## Cause

systemd starts a service in the home folder.

## Fix

The unit has `WorkingDirectory=` if a path needs it.

## Tests

`test_the_service_has_the_switches_and_paths_and_leaves_caps_to_the_folder`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

None.
