# LATE 8: a host with a fast uplink gave healthy rounds up

**Narrowed.** The host allows for slow deciders and owners. Two fast peers among slow ones still lose some rounds, for another reason.

**What a user can do.** Go by `saved`.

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
So a peer whose turn is over now sends on whoever comes to it (`Follower::redirect`, which has a unit test). The expected failure below still fails.

## Tests

`a_round_that_moves_at_the_pace_of_its_links_…` and `a_fast_host_that_is_the_only_decider_…` in `crates/lab/tests/round_endings.rs`.

## Cost

In such a swarm, a round that really is wedged is given up later.

## Attacks

The test's case was played with other mixes of gigabit and DSL peers, on three seeds each. 1 + 1 had six to eight musters before the owners were allowed for, and now has none. 2 + 2 has up to one, and 2 + 3 up to seven.

## What is left

Fast peers measure their uplinks against slow receivers, are barred as collapsed, and step down as hosts. Where two do so at once, the round may lose its host and be mustered again. Epochs go on closing, and nothing saved is lost. That mix also saves some checkpoints late, which is [LATE 16](late-16-checkpoint-saved-an-epoch-late.md).
Two changes were tried together, and not kept: a peer that still reads three times as fast as most was not barred, and a delay that a connection was known to need was not held against the uplink.
The median epoch was about a sixth shorter, but six plays of eight had musters, where five had before. The fix of [LATE 13](late-13-swamped-downlinks.md) does not end them either.
The expected failure is `two_fast_peers_with_three_slow_ones_give_no_round_up`, in `crates/lab/tests/round_endings.rs`.
