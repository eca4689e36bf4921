# HOLE 1: one message from any invitation kills any peer

**Fixed.** A peer passes on only its own papers, only when they are news to it, and for a few seconds of its uplink at most.

## How it showed

The review of b89677d found it.
`Papers` with the victim's own tip, 20,000 addresses and 1,000 receivers took 641 MB for a message of 154 kB. One of 832 kB ended a
stock peer with "memory allocation failed". The largest message asked for about 2 TB.

## Cause

`Peer::on_papers` copied anybody's papers once for each receiver that they named. The addresses had no bound, the seals had not been
checked if the tip was known, and a receiver could be named 32,768 times.

## Fix

Papers are passed on only if they moved the peer or gave it a round. It then sends papers of its own, from its checked chain and with
no addresses. Each receiver gets one copy, and `Peer::relay` sends no more than the uplink carries in 2.25 s (or 2 MB, or six copies).
A message with more addresses than an honest peer tells does not decode.

## Tests

`crates/protocol/tests/hostile/relays.rs`. All three failed before. The first is the first reproduction.

## Cost

A relay that already has the news no longer passes it on. Those behind it are then hailed, and ask for it, which takes half a second
and two round trips.

## Attacks

The other messages' handlers were read for more that is copied or passed on unchecked, and none was found. What is *kept* without a bound is under
[HOLE 2](hole-02-unread-answers-fill-memory.md). By their types, some lists still take several times their 16 MB while one message is decoded.
