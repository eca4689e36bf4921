# WRONG 910: `volunteers` took each command's visit for a machine

**Fixed.** Visits that an earlier release has noted in a folder still count there.

## How it showed

Each `export` or `amend` raised "machines seen" by one, for the invitation that it used.

## Cause

A command makes a key for one call, and a peer kept the pass of every key that it had let in.

## Fix

A pass is saved only once its key has hailed, has spoken in a round, or is in a roster.

## Tests

`a_commands_visit_is_no_machine`, in `crates/cli/tests/organiser/counts.rs`.

## Cost

None.
