# LATE 8: a host with a fast uplink gave healthy rounds up

**Narrowed.** The host allows for the middle decider's link, but not for a slower peer that it also waits for.

## How it showed

With one gigabit peer, four on DSL and 400M parameters, and no faults, there were 7 musters in 10 epochs.

## Cause

A closing round was given 25 s and eight uploads at the host's own speed, while slower deciders still fetched the draft.

## Fix

The uploads are timed at the middle decider's uplink, if that is slower. A majority is as fast as that one, and one slow or lying
member cannot stretch the wait.

## Tests

`a_round_that_moves_at_the_pace_of_its_links_…` in `crates/lab/tests/round_endings.rs`.

## Cost

In such a swarm, a round that really is wedged is given up later.

## Attacks

The test's case was played with other mixes of gigabit and DSL peers. With 1 + 2, 1 + 3 and 3 + 2 there was no muster, on one seed each. On three seeds, 2 + 2 had up to one,
2 + 3 up to five, and 1 + 1 six to eight. With the wait made a thousand times as long, 1 + 1 had none, and 2 + 3 still had up to two, whose cause was not traced.

## What is left

Of two peers only one decides. If that has a gigabit link and its mate has DSL, at 400M it still gives healthy rounds up, and makes 3 to 5 seals where it could make 10. Two fast peers
with three slow ones lose some rounds too. Nothing saved is lost. With one fast peer, a second slow one ends it. The expected failure is
`a_fast_host_that_is_the_only_decider_gives_no_round_up_for_its_slow_mate`, in `crates/lab/tests/round_endings.rs`.
