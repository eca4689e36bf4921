# HANG 28: a PyTorch peer could swallow SIGTERM and train on

**Fixed.**

## How it showed

A tester of the Python client found it at 3e1efd7, on real processes. A loop whose loader forked workers at each pass was still training 20 s after SIGTERM, in 5 tries of 42.

## Cause

The handler raised `SystemExit` once. Python ignores an exception in a hook of `fork`, or in a `__del__`.

## Fix

The request is remembered. Until that peer is closed, each `step` or `skip` raises `SystemExit` again.

## Tests

`test_a_sigterm_that_python_swallows_still_ends_the_loop`, in `python/tests/test_process.py`, failed before. A second tester played the first script again, and all 29 tries left.

## Cost

A loop cannot catch that `SystemExit` and train on. It can install a handler of its own.
