# LATE 1: once the peers that an invitation names are gone, nobody gets in

**Narrowed.** An invitation names up to 16 members that answered when it was made. Once all of those are gone, it still leads nowhere,
unless the run has `rendezvous`. For such runs this is mended by [records in the public DHT](../finding-the-swarm.md), and the rest of this page is about the others.

**What a user can do.** Invite the name again, or give `--peer`.

## How it showed

The review of b89677d found it.
In the outside check's `named-peer-gone`, two who were invited while six dialable peers ran never got in. In six simulated hours of ordinary churn, five newcomers
waited 3 to 28 minutes. Members found each other, even after a blackout.

## Cause

`swarmstep invite` copies only the organiser's file `peers` into an invitation, and a newcomer has nowhere else to look.

## Fix

`invite` asks the peers in `peers` for others, and asks those in turn (`crates/node/src/scout.rs`). It adds the ones that have answered, so each is known to be a
dialable member. Those that have run longest come first, but no volunteer has a second place before each has one. It keeps them in `members-seen`, to begin with the next time,
and to be named if nobody answers. It also tries what the first peer's folder remembers, if that is still in the organiser's. A peer that finds nobody says whom to ask for a live address, and how to give it.

## Tests

In `crates/cli/tests/invitations.rs`: `an_invitation_names_the_members_that_answer_and_so_outlasts_the_first_peer`, which failed before, and
`an_invitation_is_made_though_its_peers_never_answer`. The case `named-peer-gone` passes.

## Cost

One more kind of knock, in version 17 of the wire. `invite` now uses the network, for up to two seconds if an address is silent. An invitation is longer, and shows members' addresses.
A newcomer with the wrong version or a wrong invitation is told so only after its minute of patience if one of its places is silent, or is a name that cannot be looked up.

## Attacks

One hostile member could do five things, and each has a test that failed before, in `crates/node/src/net/tests/scouting.rs` but for the first.

- Be named after its revocation: `no_invitation_names_a_revoked_volunteers_peer_though_it_goes_on_answering`. The organiser's own list now decides, offline too.
- Take every place, with 32 peers that answer first. The search now counts volunteers, and takes 16 addresses on each one's word.
- Have its relay named in place of the honest member behind it. A member is now named only at the address that it gives itself.
- Once named, hold a newcomer's search up until its patience ended, by never finishing the charter. The other places are now asked again meanwhile.
- Once named, end that search by claiming another version while the honest members missed one call. That now counts only if nobody else helps.

Those mends were then attacked in turn. These gaps are closed, with tests in `scouting.rs` that failed before.

- A peer's directory had its 16 oldest connections, so a volunteer who held those hid all the others from `invite`. Volunteers now take turns there too (`net/members.rs`).
  The turns go by the pass that let each connection in, since a member can make a peer forget its list of passes by showing it 16,384 more.
- A host name that could not be looked up did not count as silent, so one failed lookup and a member's refusal ended the search at once. It now does (`join.rs`).
- A peer that had the charter stopped after 8 s if the only member that it had met claimed another version. If it knows a host name it now waits 23 s, and has looked that up by then.
- A peer that had announced no address gave another's first, and that was taken for its own, so a member's relay to it could be named. It now gives `0.0.0.0:0` first, which older versions pass over too
  (`nor_is_its_relay_to_a_member_that_has_announced_no_address`).

## What is left

An invitation that was made before the others joined, on a machine that has never been online, or long ago may name only peers that have gone, and that has
[no complete fix](no-complete-fix.md#limit-5-a-peer-knows-no-live-address). Invite the name again, which gives the same invitation with live addresses, or give the newcomer one with `--peer`.
A host name in `peers` that you can point elsewhere lasts longest.

The expected failure is `a_newcomer_gets_in_after_the_peers_that_its_invitation_names_have_gone`, in `crates/lab/tests/known_issues.rs`. The checker counts it as the excuse `newcomer_shut_out`.
