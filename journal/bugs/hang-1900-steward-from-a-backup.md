# HANG 1900: a small run stops if its first peer comes back from a backup

**Open.** Nothing saved is lost.

**What a user can do.** Run `swarmstep recover --force` while all voters are online. If the copy is the folder's newest, `claim` it instead.

## How it showed

[The check from outside](../independent-check.md#volunteers-and-strangers-from-6e012453) put a copy of the steward's folder back, and started every peer. None answered again, though all reached each other.
That happens among three voters, and among four while the steward is pinned. Any other voter's old folder catches up in seconds.

The steward advised starting the peers that were online last, and those advised starting the steward. `recover` without `--force` refused. Both messages now name the forced recovery.

## Cause

The wait is meant. A copied folder counts as having lost its votes, and such a steward is a blocking set by itself. It may have been the only signer of a forced warrant that it has forgotten, as in [LOST 29](lost-29-restored-signer-votes-again.md).
The other voters cannot tell that from a run in which nothing was signed. So a peer with an old disk does not always catch up by itself, as promise 7 has it.

## Tests

`outside/bugs/open/hang_1900_steward_from_a_backup.py` is an expected failure. The cases `pinned-backup` and `steward-restored-after-a-warrant` show it too, and the first goes on to the forced recovery.
