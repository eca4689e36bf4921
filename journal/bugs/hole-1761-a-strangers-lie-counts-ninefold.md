# HOLE 1761: a stranger's lie can count as nine honest peers

**Open.** It happens only in an [open run](../two-tiers.md).

**What a user can do.** Watch the loss, and use `revoke` and `rollback`.

## How it showed

A stranger may have twice the usual rows, twice the usual weight for each, and twice the usual length, so the lab allows a lie to count as eight honest peers. A tester reached 6.3 on real peers.
In one of some 400 storms with attackers, among ten peers of which few were trusted, a lie counted as nine.

## Cause

Not traced.

## Test

`no_strangers_lie_counts_as_more_than_eight_honest_peers`, in `crates/lab/tests/known_issues.rs`, is expected to fail.
It plays the swarm and the faults of storm 93,001,167 with the seed 101,000,010. Two of sixteen such seeds show the bug.
