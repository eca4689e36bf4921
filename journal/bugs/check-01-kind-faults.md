# CHECK 1: the lab's faults were kinder than real ones

**Fixed.** Scenarios and the fuzzer have really empty folders, really full disks, hung disks, failed reads and broken pairs.

## How it showed

The review of b89677d found it.
The lab and 100,000 fuzz seeds passed, while a deleted folder ended all saving (HANG 4), one hung disk stopped a swarm (HANG 3),
one failed read deleted a saved checkpoint (LOST 6), and one broken pair stalled rounds (LATE 3).

## Cause

`wipe` kept the peer's key, and `fill` failed the mark too. No disk ever hung or failed a read, and the network broke only into islands.

## Fix

Five new events stand beside the old ones: `empty`, `quota`, `stall`, `misread` and `sever` ([the formats](../../docs/lab-formats.md)).
`lab fuzz --add KIND` draws each from a stream of its own, so every old seed is as it was, and broken pairs can be left out.

- A peer keeps its name in the record when its key changes. The checker takes the voter with the old key as gone.
- A peer says nothing when it deletes a checkpoint that it takes for damaged. The simulator records the deletion if the file was sound.

Only `empty` is played on real processes too. The others would need a file system or a firewall of the lab's own, and `lab run` refuses them.
The simulator has no node, so `quota` copies the node's rule for the mark and does not test it.

## Tests

- `disk-new-key` in `crates/cli/tests/faults`, simulated and real, and `crates/lab/tests/harsh_faults.rs`.
- Before those bugs were fixed, `--add failed-reads` failed 31 of 80 seeds (LOST 6), and `disk-hung` stopped for the 30 s of its stall in two seeds of three (HANG 3).
  `broken-pairs` closed 8 epochs where an unbroken swarm closes 64 (LATE 3).

## Cost

One more real run of 50 s in the tests. Nothing for volunteers.

## Attacks

Five seeds failed with added faults, all with hung disks.

- 2043, 30000057 and 30000280 were the checker's mistake. A swarm that had waited, with cause, for peers whose disks hung was blamed a second after those
  disks worked. It now has the minute that it has when a peer arrives.
- 30000218 is [HANG 21](hang-21-hung-mark-stops-the-host.md), and 30000282 is [LATE 11](late-11-hung-voters-hide-a-lost-quorum.md).

The scenarios that old seeds draw were compared with those of b89677d, for about 70 seeds from the three ranges. None differs.
