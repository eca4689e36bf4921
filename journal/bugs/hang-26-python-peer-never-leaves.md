# HANG 26: a Python peer with a hung disk did not leave on SIGTERM

**Fixed.**

## How it showed

A tester of the Python client found it at 3e1efd7, on real processes. With syncs of 4 s it was gone after 42 s, and with a hung disk it was still there after 90 s. `swarmstep join` took 8.2 s in both cases.

## Cause

The limit of 8 s was in the `join` command alone. Python's `close()` waited for the last write with no deadline.

## Fix

After SIGTERM, or while a `KeyboardInterrupt` is being handled or is ending the program, `close()` has the same limit. Any other `close()` waits until the state is stored, as before.

## Tests

`test_a_peer_that_is_told_to_stop_leaves_although_its_disk_hangs`, in `python/tests/test_process.py`, failed before for both signals, with `with` and without.

## Attacks

A second tester found that a loop which caught Ctrl-C and then ended still waited for ever. The limit now also holds if Ctrl-C ended the peer's last wait, which is where a hung disk keeps a loop.
The test is `test_a_peer_leaves_although_its_disk_hangs_if_the_loop_has_caught_ctrl_c`. If the loop catches it in its own code, the `close()` after that is an ordinary one, which another Ctrl-C ends.
The first scripts now leave in 8.2 s.

## Cost

A peer that needs over 8 s to store its state is cut short by those signals. That is as safe as a power cut, and costs a download.
