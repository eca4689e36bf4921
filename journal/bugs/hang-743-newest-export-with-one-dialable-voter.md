# HANG 743: `export --newest` fails in a quick run with one dialable voter

**Fixed.** It asks for the word of no more voters than it reaches.

## How it showed

An independent test of this release's fixes found it. Five peers closed two epochs a second, and only the first could be dialled, through a proxy that added 30 ms each way.
In two swarms of three, five of ten runs of `export --newest` waited 45 s, and said that no peer had sent a sound state. With aca1f257 five of five took about 5 s.

## Cause

A fix for [HOLE 3](hole-03-one-member-replaces-the-weights.md) had it take only the anchored head, or a state that two voters hold. A command hears only from peers that it can dial, and the one peer's state was nearly always beyond the head.

## Fix

With one voter in reach, the state must be that voter's.

## Cost

With under two voters in reach the guard is weaker, as it is for a peer that can dial so few: the one voter, or any member if there is none, can offer a state that it made up. aca1f257 had no guard at all.

## Tests

`the_only_voter_in_reach_is_believed_beyond_the_head`, in `crates/protocol/src/client/tests/witnesses.rs`. It replaces one that expected the refusal.
