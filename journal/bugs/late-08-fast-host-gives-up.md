# LATE 8: a host with a fast uplink gave healthy rounds up

**Fixed.** The host allows for slow deciders and owners, and a fast peer among slow ones keeps its roles.

## How it showed

The review of b89677d found it.
With one gigabit peer, four on DSL and 400M parameters, and no faults, there were 7 musters in 10 epochs.

## Cause

A closing round was given 25 s and eight uploads at the host's own speed, while slower deciders still fetched the draft.

## Fix

The uploads are timed at the middle decider's uplink, if that is slower. A majority is as fast as that one, and one slow or lying
member cannot stretch the wait. They are timed at the second round's owners' uplinks together, if that is slower still, up to ten minutes for one:
a sole decider with a gigabit link gave every round up while it fetched the draft from a mate on DSL.

A host that steps down hangs up on its slow followers, and so loses its own word of that. In one traced muster it and the next in line then checked in with each other until the round was given up.
So a peer whose turn is over now sends on whoever comes to it (`Follower::redirect`, which has a unit test).

## Tests

`a_round_that_moves_at_the_pace_of_its_links_…` and `a_fast_host_that_is_the_only_decider_…` in `crates/lab/tests/round_endings.rs`.

## Cost

In such a swarm, a round that really is wedged is given up later.

## Attacks

The test's case was played with other mixes of gigabit and DSL peers, on three seeds each. 1 + 1 had six to eight musters before the owners were allowed for, and now has none. 2 + 2 has up to one, and 2 + 3 up to seven.

## Two fast peers among slow ones

Eight of twelve plays still had musters. The traces showed three steps, each of which is now mended.

| what happened | now |
| --- | --- |
| A gigabit uplink read far slower while its receivers were on DSL, and was barred as collapsed: 197 times in twelve plays. The barred peer stepped down, and hung up on its receivers to clear its link | No uplink is barred that still reads as fast as the median one (`Eviction::bar_collapsed`) |
| Within 20 ms of that, the next leader began the round again without it, since five voters have none to spare | A voter whose connection closes has gone only once it has been silent for 1.5 s (`has_gone` in `commit/decision.rs`). Any closed connection could cost a club its uploads in that way |
| A member that had lost two leaders at once led only itself, and began a round of one | [The leader calls it back](hang-08-rounds-stall-under-dropouts.md#what-outlasts-a-leader-or-a-cut) |

The first was once tried without the others, and not kept. The three were measured only together. `two_fast_peers_with_three_slow_ones_give_no_round_up`, in `crates/lab/tests/round_endings.rs`, was the expected failure, and passes on its twelve seeds.
