# LOST 10: after 65,536 epochs with no quorum nobody can join or recover

**Fixed.** A branch stops at the limit and says so, and every seal that it has made is one that everybody believes.

## How it showed

The review of b89677d found it.
One of two voters was away while the other trained on. Past the limit a newcomer stayed at epoch 0, the returning voter never met the
other, `recover` found no sound state, and `export --newest` wrote epoch 22 of 66,112.

## Cause

A running peer followed its own round's seals past `epoch_limit`, and everybody else refused them. So no anchor could ever raise the limit.

## Fix

- A round that is 65,536 updates beyond the anchored head proposes nothing, and its peers compute nothing. It still regroups for guests and
  its voters still vote, as in a round that has yet to begin. The next anchor or order lets it go on.
- Its peers wait for `unanchored`. `swarmstep status`, the log and Python's `waiting` say so, and what to do.
- The stop counts updates, not epoch numbers, so no skip brings it nearer.
- Marks, and tallies of them, make a branch skip 65,536 numbers in all until the next anchor. A peer whose mark is further ahead waits, and says
  so. With a quorum the swarm gets there over several anchors.
- Seals are believed up to twice the sum of those two bounds. The rest is for the single skips of rounds that cannot close, and a branch stops there too.

## Tests

- `crates/lab/tests/unanchored.rs` trains all 65,536 updates in the simulator. A newcomer joins the stopped swarm, and it goes on when its voters return.
- `crates/protocol/tests/hostile/marks.rs`: neither a mark nor a false tally brings a swarm near the limit.
- `crates/protocol/src/client/tests/mod.rs`: a visitor exports the last epoch of a branch at the limit, and drafts a recovery from which it can go on.

Real processes would need five hours to reach the limit, so no test has them do it. With the limit set to 30 for one trial, a newcomer joined
the stopped swarm, `export --newest` gave its last epoch, and after `recover` it trained and saved again.

## Cost

A swarm with no quorum trains for 65,536 epochs, and no longer. A hostile proposer's skip is believed four times as far as before.

## Attacks

At the true limit in the simulator, the only trainer was killed and restarted before its voters returned. In a second run they never returned, and
the organiser recovered. Both swarms went on from the last epoch, backed, and passed the checker.
