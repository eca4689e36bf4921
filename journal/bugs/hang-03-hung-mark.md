# HANG 3: one trainer's hung disk stopped a small swarm

**Fixed.** A trainer whose mark or whose encoding does not end leaves the forecast, and the others top up.

## How it showed

The review of b89677d found it.
One trainer of 2 to 16 could not sync its mark, at staleness 1. No epoch closed in 120 s. A pile that is never encoded did the same.

## Cause

The peer may not offer, but went on reporting its pace, so the forecast counted its samples and nobody was asked for more.

## Fix

A mark that has been writing for 10 s, and for twice as long as the last write took, counts as failing: the peer reports no pace, is
not fit for the next roster, and warns that it cannot write its epoch. A peer whose pile has been encoding for 10 s, and a second for
each 25 MB, reports no pace.

## Tests

`crates/protocol/tests/hostile/hung_trainers.rs`, with each of eight peers as the victim, and a control in which every mark takes 15 s.

## Cost

A peer whose disk suddenly takes over 10 s for a sync may miss a roster, and follows one epoch as a guest.

## Attacks

Where only two peers can be dialled, a hung mark still stopped the swarm. That is [HANG 21](hang-21-hung-mark-stops-the-host.md).

Marks and encodings of 15, 30 and 60 s, at all, one, all but one, or a random half of 1, 2, 4 and 8 peers, at both stalenesses. Epochs closed in every case, and none was skipped.
