# LATE 1660: a stranger can stay behind for over a minute, and not say why

**Open.** It happens only in an [open run](../two-tiers.md), and costs only time.

## How it showed

`lab fuzz --add open,few-trusted --without several-groups,old-version,attackers` failed 4 of 200 seeds by promise 4. With attackers 6 of 200 did. The same four cases pass as closed runs.
Of 225 other seeds with attackers 6 failed, all with fewer than four trusted machines that can be dialled. The fuzzer draws so few only on request.

On real peers, a second machine on one stranger's invitation waits for the seat with no `waiting`, and is wrongly advised to run `recover`. That has no test.

## Cause

Two of the four were traced:

- **The trusted have lost epochs that a stranger has told.** Its mark makes nobody skip, since it could be a lie. So it follows the run, but tells nothing and computes nothing until the run reaches that epoch. That took 4.6 minutes for 18 epochs.
- **No trusted peer that is left can be dialled, and nor can the stranger.** Only trusted peers relay, so a dialable stranger does not join the two.

Where the trusted uplinks are thin, a stranger can also fall behind because seals wait for strangers only so long. That may explain the seeds with attackers, which were not traced.

## Fix

Not tried. The first case needs a wait of its own to name, or a budget of skips for each invitation.

## Tests

`strangers_who_were_further_than_any_trusted_peer_remembers_catch_up_or_say_why_not`, in `crates/lab/tests/known_issues.rs`, plays the first cause.
