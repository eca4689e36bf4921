# HANG 130: a port that is taken once is given up for good

**Open.** No fix has been tried.

## How it showed

An independent test of home networks found it at 31daad28.
Port 4001 was taken for five seconds as the first peer started without `--listen`. It took another with no warning, and kept that through restarts, so the swarm stayed split. A peer that its router once gave another outside port keeps that too.

## Cause

The fallback is stored as the folder's port, and renewals begin at the port that is held.

## Tests

[Its script](../../outside/bugs/open/hang_130_a_port_that_is_taken_once_is_given_up_for_good.py) is expected to fail.

## What is left

Warn, keep the old number, and try it again every few seconds.
