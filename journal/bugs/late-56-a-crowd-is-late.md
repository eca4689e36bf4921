# LATE 56: a crowd of newcomers takes longer than a minute

**Narrowed.** Newcomers that cannot be dialled now pass a large state on to each other. They still miss the minute where the uplinks in reach cannot carry the state in it.

## How it showed

The simulator's [uneven swarms](../uneven-swarms.md) showed it. Ten undialable newcomers join three peers, whose uplinks need 139 s to give each a state of 520 MB. The last was in step after 154 s, though five of them had 300 Mbit/s to spare.

## Cause

Holes were punched only to members of the roster, and a newcomer has no seat until it has caught up.

## Fix

A dialable donor of a large state introduces each undialable newcomer to three others (`transfer/blob/neighbours.rs`). A peer that is catching up takes whoever it has punched a hole to as a donor.
In that scenario the last download now takes 85 s. Introducing each to all nine gave 90 s. Both are of one seed, and neither was run on real processes.

## Tests

`a_crowd_that_punches_holes_is_in_step_sooner_than_the_dialable_uplinks_alone_allow`, in `crates/lab/tests/uneven.rs`.

## Cost

Each such introduction is a QUIC handshake. A newcomer uploads parts of the state.

## What is left

That scenario now keeps the promise. The simulator had dropped most of the newcomers' punches, and [more was changed](../catching-up-on-every-uplink.md).
Where no hole can be punched, or only thin uplinks have the state, they cannot carry it in a minute. The lab's checker allows for a newcomer's own link and not for its donors', so it counts that as a violation.
With Muon a download now [takes under 1.25 times what the links allow](../newcomers-first.md). One test in the same file is expected to fail.

Newcomers shared only a large state. So behind a founder who needs 67 s for one copy of a small one, each fetched its own, and none of seven was in step after 180 s on real peers
(`python -m outside --case punched-storm --optimizer muon --seed 14620`). They now share any state that takes their donor over 3 s. Six simulated ones need 63 s, and needed over 260. The real case was not played again.

`scenarios/uneven/friends.toml` now keeps the promise, since [scarce donors serve a fast uplink first](../late-uploads-and-late-seals.md). `early-riser` does so only if enough holes can be punched.
On the three seeds whose chunks were counted, every donor in reach gave it 92% of its uplink, and those uplinks together need 56 to 68 s for the state.
`open-evening`, where six join five on thin uplinks, broke it on both of two seeds.
