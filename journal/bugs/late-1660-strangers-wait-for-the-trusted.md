# LATE 1660: a stranger can stay behind for over a minute

**Narrowed.** One that is ahead of the trusted peers now says so. It happens only in an [open run](../two-tiers.md), and costs only time.

## How it showed

`lab fuzz --add open,few-trusted --without several-groups,old-version,attackers` failed 4 of 200 seeds by promise 4. With attackers 6 of 200 did. The same four cases pass as closed runs.
Of 225 other seeds with attackers 6 failed, all with fewer than four trusted machines that can be dialled. The fuzzer draws so few only on request.

## Cause

Of 400 more seeds with few trusted peers, eight failed by promise 4:

- **The trusted have lost epochs that a stranger has told** (four). Its mark makes nobody skip, since it could be a lie. So it follows the run, but tells nothing and computes nothing until the run reaches that epoch. That took 4.6 minutes for 18 epochs.
- **One trusted uplink of 6 to 11 Mbit/s serves everybody, and epochs take 3 s** (three). Seals wait for strangers only so long, so one of them is two epochs behind for a moment. All three had attackers. The ordinary seed 110008688, one of 7,000, shows the same with five trusted uplinks of 9 Mbit/s and no attacker.
- **Only a stranger can be dialled** (one, by its record alone). Only trusted peers relay, so it does not join those who cannot be dialled, though the checker counts on that.

## Fix

A stranger that is ahead says what it waits for. It still waits, and the checker still fails such a run.

We did not give each invitation a budget of skips. Amendments, and a run's end, come at an epoch's number, so strangers could bring them forward.
A stranger could prove its mark with the seal that it was told, but a peer that has lost those epochs cannot tell whether that seal's deciders were trusted.

## Tests

`strangers_who_were_further_than_any_trusted_peer_remembers_say_so_and_catch_up`, in `crates/lab/tests/known_issues.rs`, plays the first cause. It must fail with the wait named.
`strangers_keep_up_though_the_trusted_uplinks_are_thin` plays the second.
