# LATE 8: a host with a fast uplink gave healthy rounds up

**Fixed.** The host allows for the links of the deciders that it waits for.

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
