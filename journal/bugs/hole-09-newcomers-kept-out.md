# HOLE 9: a stranger, or a revoked volunteer, keeps newcomers out

**Fixed.** When the room for handshakes or errands is full, the source that has most of it gives way.

## How it showed

The review of b89677d found it.
With 520 idle sockets on each of an invitation's three peers, a newcomer needed 48 and 63 s, where its patience is 60. A revoked volunteer that delivered its own
revocation 70 times at once kept the charter from being fetched. Training went on.

## Cause

`net/stack.rs` has one pool of 512 handshakes for all callers. `doorway::attend` has one of 64 errands for newcomers and for those who bring revocations,
and a caller that does not hang up keeps its place for two seconds.

## Fix

`crates/node/src/admission/pool.rs`. A new handshake always gets a place: it takes the one of median age of the IPv4 address, or IPv6 /48, that has most. So a crowd
behind one address has all the room while nobody else wants it, and a caller from elsewhere cannot end a lone newcomer's handshake from fewer than 512 addresses.

Errands are shared in the same way, by invitation, but among equals the newest is refused: a crowd that kept ending each other's downloads would finish none.
Revocations have a pool of their own, and one that is on the disk already takes no place in it.

## Tests

In `crates/node/src/net/tests/crowding.rs`: `a_revoked_volunteer_that_keeps_delivering_its_own_revocation_keeps_no_newcomer_out` and
`idle_sockets_keep_no_newcomer_out_even_from_its_own_address`. Both failed before. `outside/bugs/hole_09_idle_sockets.py` (at c82c81d5) passed.

## Cost

If over 512 honest peers are in their handshakes at once, only the older half are sure to finish, where it was all 512.

## Attacks

The fix first ended the *oldest* handshake, and an honest crowd then never got in. Of 3,000 callers from one address, with handshakes of 0.9 s and a new call half a second after each failure,
none was served in 25 s. With the median, all were in 11.4 s. The test is `a_crowd_from_one_address_that_keeps_calling_ends_no_handshake_that_is_well_under_way`, which failed before.
From reading, every pool is bounded and forgets a source with its last task.
A second reading, of the rule of the median, found nothing: a full pool always has a task to end, and only a source that has most loses one.

## What is left

Sheer volume, as for any server: a flood that fills the link or the processor, or 256 calls within the time of one handshake from the newcomer's own address
or from 512 different ones. From reading: twelve invitations together can hold all of a peer's incoming connections. Revoke them.
