# HOLE 10: two keys that claim a huge uplink stall the run

**Narrowed.** One invitation has one decider, and a host that decides nothing goes to the back of the line. One that lies about the swarm's progress is still believed.
In [an open run](../two-tiers.md) a stranger cannot do this.

## How it showed

The review of b89677d found it.
Two of twelve peers put the largest uplink on their cards, checked in as usual, and sent no proposal or vote. Five minutes had 0 to 8 epochs.

## Cause

Deciders are chosen by the uplinks that peers claim for themselves. Only a dead one is passed over, and the next round does not remember who failed.

## Fix

- **No invitation has a second decider while another has none** (`plan.rs`). Hosts check the invitation on a card against the connection that brought it.
- **A host has a deadline.** An honest one gives up a round that will not close. One that goes on saying that the round works and is about to close is left by all its delegates, once the
  longest wait for stragglers and twice the patience for a close have passed: 110 s where links are fast (`Round::pass_over_idle_host`).
- **Either way the next roster demotes it,** with every key of its invitation, for 64 rosters (`Member::demoted_for`). The demoted stand last in line for every key, and who failed last stands last of all.

Nobody has to prove whose fault a failed round was, since demotion only changes whose turn it is. It gives no invitation more deciders or more chunks. A liar who writes false demotions becomes the host, as a false
uplink would have made it, and goes to the back when it fails.

## Tests

In `crates/protocol/tests/hostile/roles.rs`: `two_keys_that_claim_a_huge_uplink_and_propose_nothing_do_not_stall_the_run`, a host that also says that all is well, and a group's host that names no set.
Many keys, new keys and false demotions are in `crates/protocol/src/tests/plan.rs`.

## Cost

Each liar stalls the run once in 64 rosters, for 40 s to two minutes. Strong machines that share an invitation give one decider where others can be dialled, so seals may come at a home's pace:
invite each strong machine by itself. Invitations that may not vote count as one. A round that fails through no fault of its host demotes that host too, and a weaker one may lead for a while.
A demotion is kept in spare bits of a roster's line, so older seals are read as they were.

## Attacks

One to three liars among 7 and 12 peers. With an invitation each they cost up to two minutes. Where all peers shared one, three liars stopped the run for good: each new demotion was shared with the whole
invitation, and so levelled the one before, and the liars took turns. A roster now also keeps what each key has earned itself (`Member::failed_for`).
`hosts_that_fail_do_not_take_turns_with_each_other_where_all_share_an_invitation` failed before.

The test of a group's host passed without demotions, since its liar owned every chunk and closed the rounds by itself. It no longer can. The other tests fail when their rules are taken out.

With that mend, two or three such liars of one invitation were passed over, also while they restarted in turn. Four among 9 or 12 peers stopped the run for the half hour that was played,
whether all shared an invitation or each had its own.

## What is left

A host with changed code can say for ever that the close is far off, which nobody else has the totals to check. Among several groups, a group's host that hands on no receipt is not singled out.
Any member's roll can [invent peers](hole-12-false-guests-put-off-the-seal.md#what-is-left). A liar who makes the roster, as a host or in a muster, can write any invitations and demotions into it, and four invitations together can be most of the deciders.
Where all share an invitation, four keys can, and so one member: `four_keys_that_claim_a_huge_uplink_and_never_vote_do_not_stop_a_run_where_all_share_an_invitation` is an expected failure. Invite each volunteer separately.
A card may name no invitation, so a liar can also take the one place of those that may not vote, and shed a demotion once. That is read from the code.
Nothing is lost. The organiser can revoke the member, but no warning names it. The other expected failure is `a_host_that_says_for_ever_that_the_close_is_far_off_is_passed_over`.
