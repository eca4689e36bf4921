# HOLE 5: honest owners signed parts that somebody else had sent, and believed a false count

**Fixed.** In both rounds an owner sums a part only if it came from its true sender, with its true count.

## How it showed

The review of b89677d found it.
A member sent parts under other peers' ids just ahead of the true ones, and the weights were -19.04 for -6. With a label that
claimed 2^64 - 1 samples, its own parts passed the limit.

## Cause

`Owner::on_part` kept the first part under an id from anybody, and bounded it by its label.

## Fix

A contribution's id is the hash of its contributor, its count and its digest. A part carries the digest, and the owner works
the id out from the authenticated sender and the label's count. A false part so gets an id that no set names.

In the second round an owner keeps each sender's parts apart. With the set, its host tells it who vouched for each of its chunks in each group's receipt (`Brief::senders`), and it sums
only those peers' parts. A group makes its receipt anew when an owner is replaced.

## Tests

`crates/protocol/tests/hostile/parts.rs`. The second round has `parts_of_a_groups_sum_are_taken_only_as_its_receipt_names_them`.

## Cost

Contributions have other ids, so older seals do not verify. While the second round sums, a brief has a byte or two more for each group and each of the owner's chunks.
An owner that has yet to sum waits for the parts of a replacement, even if it has those of the one who was replaced.

## Attacks

In the in-memory swarm, on eight seeds each: twins of first-round parts from each member in turn, twins of either round's parts from a stranger, twins with a count
of none, 0, 1 or 2^64 - 1 in either round, and first-round parts labelled as the second's. Epochs closed, and every state was right.
The second round's test gives wrong weights if an owner takes any sender's part again.

## What is left

The true sender can still lie, and so can a host about who its owners are. That is [HOLE 11](hole-11-lies-within-the-limits.md).
