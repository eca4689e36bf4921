# Planted bugs: can the fuzzer fail?

`make planted` applies each patch in `crates/lab/planted` to a copy of the tree, and fuzzes from seed 0 until a seed
fails by breaking that patch's promise. A stall, a panic or another promise does not count, and the seed must pass
without the patch. The five were chosen before any was run, and none was exchanged. Each changes one line.

| promise | bug | seen as | seeds, at 2990acf | at 21f54c1 | before the new faults, at b141745 |
| --- | --- | --- | --- | --- | --- |
| 1 | an epoch is announced while its mark is still being written | an epoch falls from 3 to 2 | **1,050** | 895 | 967 |
| 2 | the search for overlaps misses ranges that begin at the same sample | a seal counts a contribution twice | **5** | 58 | 58 |
| 3 | vouchers are compared with each other, not with the named set | a state is not made of what its seal lists | **223** | 522 | 810 |
| 4 | a peer that is catching up does not check chunks' hashes | a damaged chunk is used | **88** | 88 | 88 |
| 5 | a holder lists a checkpoint that is not yet synced or read back | "saved" with no copy | **5** | 30 | **not in 1,000** |

At 9eee316 the five were found after 967, 24, 722, 88 and 5 seeds, and at cdad738, with the lab tidied, after 641, 7, 118,
88 and 30.

The rules of 2 and 3 are enforced by group hosts, the swarm's host and everyone who checks a seal, but all call one
function, so one line removes every check. A bug in that function has no second line of defence.

## What we changed

Both new faults are drawn after all others, so every seed keeps the faults that it had.

- **Slow disks**, in a quarter of the storms. Every simulated write took milliseconds, so it was done before any word of
  it could travel, and bug 5 was missed. A slow disk adds 2 s to a state and 0.4 s to a mark.
- **Deciders killed again and again as they propose**, in half of the swarms with several groups. With slow disks alone
  (on 25a436b) the one seed that had found bug 3 no longer did, and no other of the first 1,000.
- The audit counted every damaged chunk against promise 3. One that a link or a disk damaged now counts against 4.

## Blind spots

- **The counts are luck as much as measurement.** A few small changes to the protocol, from 8f8f234 to b141745, took
  bug 1 from 128 seeds to 967, and bug 2 from 5 to 58.
- **The 300 seeds of `make test` would miss bug 1, and at three of these five commits bug 3.** After a change to marks or sums, run thousands.
- **A lost mark seldom shows.** The checker sees only what peers announce, and a restarted peer nearly always catches up
  past its old epoch first. Slow marks hardly helped. Nothing compares an announcement with the simulated disk.
- **The second round is thinly tested.** Only 6% of the seeds have 49 peers or more, and so several groups.
- Not tried, but plain from the checker's rules: a lost copy may be counted for 10 s, so a roll that is a few seconds too
  old would pass; and two seals for one epoch are two branches, so a fault in Paxos alone would pass. The model checks
  are what guards Paxos.

At 38d02fb `make planted` found all five again, after 1,050, 5, 223, 88 and 5 seeds.

After the fixes of the [known bugs](bugs/), seeds 1049, 4, 77, 87 and 4 found the five, and each passed without its bug. That hunt used one
development build with the five lines behind a switch, and not `make planted` itself.

At c20566d `make planted` itself found all five, after 1,050, 2, 467, 88 and 5 seeds.
