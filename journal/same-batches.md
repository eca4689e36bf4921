# Peers that share a seed, and one unsound batch

Both need a look at each batch's gradient before it is added to a sum, from which nothing can be taken out again.

## The same rows on every peer

**The problem.** `step(samples=N)` took fresh sample ids for whatever it was given. Scripts usually fix their seed, so peers
walk through the same rows. With four peers and a gradient that names its row, an update had each row up to four times.

**What does not work.** Comparing whole contributions: peers drift apart by a few batches, and cut after different numbers
of them. Naming a contribution by its first batch fails for the same reason. Looking at the seed would accuse the many
scripts that share one and shard their data. None of these was built.

**The design** (`crates/protocol/src/training/fingerprints.rs`). A batch's ids follow from a hash of its gradient, so the rule that no
id counts twice leaves out one of two contributions that share a batch, in one group or across groups. No message changed.
A peer that finds a batch of its own under another's name in a seal tells its user.

- Each such batch takes a span, and a contribution has 128. Its first 64 batches all get such ids, and after that about
  eight for each doubling, picked by their hash so that all peers pick the same. Two contributions of 1,000 batches that
  share half collided in 200 trials of 200. With 64 spans, as there were before, it was 178.
- Equal gradients need not be equal rows. Zeros get no such ids. A loop that gives the same gradient twice running, as a
  toy does, gets none from then on, so it loses one contribution at most. Any other repeat under one tag is left out, until
  16 in a row show that the loop has nothing else.
- If all peers collide, one contribution counts each time that they top up, and they use up their six. So a peer with such
  ids keeps its last until that has the whole target, and is forecast accordingly.

**Measured** in virtual time with the real protocol, in the worst case: all peers have the same batches in every epoch.
Each cell is the time for four epochs, at staleness 0 and one seed. The first two rows had seven contributions.

    cargo test -p swarmstep-protocol --test hostile same_batches -- --nocapture

| | 12 peers | 64 peers, in two groups |
| --- | --- | --- |
| no contribution kept back | 1,625 s | no epoch in an hour |
| the last kept back, and left out of the forecast | 62 s | 1,530 s: 25 rounds given up |
| and forecast (chosen) | 62 s | 239 s |
| one peer's computing alone | 38 s | 205 s |

**Wrong guesses.** At first any repeat ended the comparing for good. The check from outside (`fixed-seed`) found that out: its
clients begin again whenever their tag changes, which at staleness 1 it does back and forth, and most epochs counted a batch twice.

A whole target's contribution seemed to need precedence when groups' receipts overlap. That changed
nothing at 64 peers, and 465 s to 419 s at 100, so it was left out.

**What it does not give.** It finds only equal bits. The same rows go unnoticed on another state (at staleness 1 an epoch
has two), on hardware that rounds differently, or in batches of another size. Peers so far apart that they share no batch
in an epoch count nothing twice, and are not told that they repeat each other's rows in later epochs. A peer is told only
once an epoch has closed. Each batch adds a span to the seal, up to about 16,000 an epoch; what that costs a large swarm
was not measured. The sampler has none of these limits.

## One unsound batch

**The problem.** Only whole contributions were checked. One NaN batch spoiled all that it was added to, and put its peer
out of the forecast for 8 s. The warning took three such contributions in a row.

**The design.** The Python package checks each batch, and tells the protocol that it has dropped one. Only three in a row put
the peer out of the forecast. The check of whole contributions stays behind it, and is what the lab's `poison` exercises.

**The cost** of the check and the hash together, which are one reading of the gradient on up to four threads, with 400M
parameters on a busy machine of 32 cores: 45 to 52 ms a batch, against 205 to 260 ms for the two on one thread, one after the other.
A whole `Peer.step` took 0.18 s (0.14 to 0.21) and 0.31 s of processor time. Before, it took 0.13 to 0.19 s of both. Such a batch takes
seconds to compute. In a build with debug assertions the step took 0.24 to 0.28 s.
