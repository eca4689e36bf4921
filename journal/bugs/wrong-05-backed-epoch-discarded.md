# WRONG 5: a backed epoch is discarded after a plain cut

**Open.** An epoch that is sealed just as the network is cut can be told as backed, and then lost.

## How it showed

In `python -m outside --case deciders-cut-off`, 14 of 16 cuts that took most of the deciders near a close lost one backed epoch. Clients saw two
states as backed under one number. It also happened twice in storms that were not aimed at it.

## Cause

`Peer::assure` calls a seal beyond the anchored head backed as long as the roster lists a quorum, and a roster keeps the silent for 3 s. The deciders
are a minority of the voters. Cut off, they seal; the quorum never hears of it, and seals that epoch again.

## Fix

Not tried. Call an epoch backed only once an anchor's head has reached it. `backed` would then trail each seal by about a second, so the warnings
must not flicker for that, and the checkers' rules for a calm must allow it.

## Tests

`an_epoch_that_was_told_as_backed_outlasts_a_cut_that_takes_its_deciders`, in `crates/protocol/tests/hostile/known_issues.rs`.

## Cost

None, as nothing was changed.

## What is left

If a cut separates the deciders from the quorum at a close, peers on their side may call that epoch backed for a few seconds, and later give it up.
One epoch was lost each time, and nothing saved. Rely on `saved` for anything that must last.
