# HANG 27: SIGTERM to a trainer and its workers cut its leaving short

**Fixed.**

## How it showed

A tester of the Python client found it at 3e1efd7, on real processes. One SIGTERM went to the process group, as systemd sends it. A trainer whose loader's workers outlived its loop ended after 1.2 s, before it had handed over its vote or stored
its state. In a run of three voters, a newcomer then had no epoch after 90 s.

## Cause

PyTorch's handler of SIGCHLD raises when a worker dies. That ended the wait in `close()`, which could be called only once, so the interpreter's exit did not wait again.

## Fix

`close()` keeps an ordinary exception from a signal handler until the peer has left, and raises it then. If Ctrl-C ends the wait, the interpreter's exit takes it up again.

## Tests

`test_an_error_from_a_signal_handler_does_not_cut_the_leaving_short`, in `python/tests/test_process.py`, failed before.

## Attacks

A second tester sent 135 signals to process groups, and all left in good order. But a first SIGTERM during the wait at the interpreter's exit still cut that short. `SystemExit` is now kept until the peer
has left too, for 8 s at most. The test is `test_nor_does_a_sigterm_that_comes_while_the_interpreter_exits`.

## Cost

A handler of the program's own that raises, such as a timeout's, no longer ends that wait.
