# HANG 7: a forked peer's hails kept the true quorum from starting

**Fixed.** A peer whose anchors were refused puts off no muster, and nobody else can for more than 20 to 50 seconds.

## How it showed

The review of b89677d found it.
Seven of eight voters with sound disks told nothing for 90 s after a restart, and began 3 s after the forked peer was killed.

## Cause

Each hail that seemed ahead put off the muster by three seconds, without end, although the sender's anchors had been refused.

## Fix

For 30 s after its anchors were refused a peer is asked for nothing and raises no hope, unless one side has a new order. And one
search waits on hails for 20 s in all, or in a large swarm for up to 30 s more. After that, hails that say "busy" do not stop it looking for others either.

## Tests

The two tests on hails in `crates/protocol/tests/hostile/forks.rs`.

## Cost

A peer that cannot get into a round that really runs now musters another after that time, and leaves it once it gets the papers.

## Attacks

With the refusal taken out, its test fails. Reading found two ways round the refusal, to send no anchors or to claim another era, and the
limit of 20 s covers both. It found no way to have a sound peer refused.
