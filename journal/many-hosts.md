# One scenario on many hosts

**The problem.** A thousand peers with 50 MB each need about a hundred machines. On one machine the director hears every
peer and starts its clock at the first close. Across machines that would need a channel that outlives the very partitions
and power cuts under test.

**What we chose** ([how to use it](../docs/lab-hosts.md)). Each host runs the director to the end beforehand, with no news
from any peer, and follows that schedule by the wall clock. Resuming after a power cut is then just skipping ahead. The
price is that events cannot wait for what a peer is doing.

We considered letting each host start the clock when its own peers apply the first epoch, and did not build it. Hosts would
differ by as long as an update takes to spread, and one that is cut off or down then would never know. So the clock starts
at a fixed lead, and the merge shifts the record to the real first close.

**Does it change the figures?** open-lexicon with `--online 60`, 50 MB, 150 s, once each, at `9b05913`. The four hosts were
network namespaces on one bridge, with `--lead-s 30`. Both ran on one machine that other work kept busy, and both reports
say that it was the limit.

| | one host | four hosts |
| --- | --- | --- |
| median epoch, longest | 19.8 s, 20.8 s | 19.8 s, 20.7 s |
| uploading, fetching | 12.5 s, 2.1 s | 12.4 s, 2.0 s |
| epochs, and an hour | 7, 181.8 | 6, 186.2 |
| first epoch | 46.0 s | 51.4 s |
| gradients sent a peer and epoch | 1.88 | 2.09 |

The last row divides by whole epochs, of which there were few. A host's log was 37 to 40 kB, for 15 peers and 8 epochs.
Recomputing those 8 updates, with the rest of the merge, took 13 s.

**What we got wrong.**

- We took it that every peer writes down each seal. Only its maker does, so the first merge without one host's log lost an
  epoch's seal and found 51 violations. Now about 16 of the peers that take a seal write it down too.
- We let each lost peer excuse one unrecorded contribution in a seal. A peer can have two in one, so a gap now excuses any
  number, and the report counts them.
