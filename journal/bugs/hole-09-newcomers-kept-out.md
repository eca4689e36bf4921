# HOLE 9: a stranger, or a revoked volunteer, keeps newcomers out

**Open.** Anybody who can reach the peers that an invitation names can use up their room for new connections.

## How it showed

With 520 idle sockets on each of an invitation's three peers, a newcomer needed 48 and 63 s, where its patience is 60. A revoked volunteer that delivered its own
revocation 70 times at once kept the charter from being fetched. Training went on.

## Cause

`net/stack.rs` has one pool of 512 handshakes for all callers. `doorway::attend` has one of 64 errands for newcomers and for those who bring revocations,
and a caller that does not hang up keeps its place for two seconds.

## Fix

Not tried. Allow each IP address, or /64, a few dozen pending handshakes, and give revocations a pool of their own. A crowd behind one address would then have to retry.

## Tests

`a_revoked_volunteer_that_keeps_delivering_its_own_revocation_keeps_no_newcomer_out`, in `crates/node/src/net/tests/known_issues.rs`. The idle sockets
need over a thousand descriptors, and are shown only by `outside/bugs/hole_09_idle_sockets.py`.

## Cost

None, as nothing was changed.

## What is left

While the attack lasts, newcomers may give up with "no peer answers". Block the attacker's address in those peers' firewalls, or give the newcomer another member's address with `--peer`.
