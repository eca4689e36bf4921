# HOLE 5: honest owners signed parts that somebody else had sent, and believed a false count

**Narrowed.** The first round is closed, and counts are true in both, but any member can still send a part of another group's sum.

## How it showed

A member sent parts under other peers' ids just ahead of the true ones, and the weights were -19.04 for -6. With a label that
claimed 2^64 - 1 samples, its own parts passed the limit.

## Cause

`Owner::on_part` kept the first part under an id from anybody, and bounded it by its label.

## Fix

A contribution's id is the hash of its contributor, its count and its digest. A part carries the digest, and the owner works
the id out from the authenticated sender and the label's count. A false part so gets an id that no set names.

## Tests

`crates/protocol/tests/hostile/parts.rs`. The expected failure there is `parts_of_a_groups_sum_are_taken_only_as_its_receipt_names_them`.

## Cost

No bytes. Contributions have other ids, so older seals do not verify.

## Attacks

In the in-memory swarm, on eight seeds each: twins of first-round parts from each member in turn, twins of either round's parts from a stranger, twins with a count
of none, 0, 1 or 2^64 - 1 in either round, and first-round parts labelled as the second's. Epochs closed, and every state was right.

## What is left

A seated member with changed code can send a second-round owner a part of any group's sum ahead of the true one, and the honest
owner signs the result. The part must be within the limit for that group's true count, so it does no more harm than a member's lie
about its own gradient (HOLE 11), but the seal does not show who did it. Owners would have to keep parts by sender, and be told the
receipts' hashes. Invite only those whom you trust, and roll back a run that has been poisoned.
