# LATE 40: a name whose lookup took over 4 s was never found

**Fixed.** A lookup gets 7 s, and an answer that comes later still is kept for the next try.

## How it showed

A tester of the fix of [LATE 2](late-02-name-not-looked-up-again.md) found it at e48ece8, three times of three. The machine's first name server was dead, so the system took 5 s to ask the second.
`join` and `export` gave up with "no peer of the swarm answers", though every other program found the name.

## Cause

Each lookup was given up after 4 s, and its answer thrown away.

## Fix

In `crates/node/src/places.rs` the limit is 7 s. A later answer stands in for those lookups of that name which are too slow again. Joining tries over and over, and so does a running peer.

## Tests

`a_name_whose_every_lookup_is_too_slow_is_found_by_a_later_try`, in that file, failed before.

## Attacks

At 69f08a4 a tester put one or two dead name servers before the live one. Peers joined within about 30 s, and with two the swarm was together again 9 to 51 s after the name had moved.

## Cost

Where the resolver hangs, each lookup holds a start up for 3 s more. `invite`, `revoke`, and a visit from a folder that has the charter look a name up once, so with two dead name servers they need an IP address.
