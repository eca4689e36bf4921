# HANG 2101: a quorum does not count while its pinned steward is away

**Open.** Nothing is saved, and a peer that starts does not train, until the steward is back.

**What a user can do.** Start the first peer again, or run `swarmstep recover --force`.

## How it showed

One voter of four is away, so the first peer is pinned. It then dies. The other three voters and five newcomers are online for 400 s, and save nothing.

The lab's checker took this for [LIMIT 3](no-complete-fix.md#limit-3-too-many-voters-vanish-for-good-without-a-word), and printed "Passed", until [CHECK 2107](check-2107-stalls-passed.md). A review of the round's changes, by a model, found that.

## Cause

A pinned steward may sign a warrant alone, so every quorum must include it ([the pin](../the-pin.md)).

## Fix

None has been tried. All the other voters together could lift the pin if the steward has signed no warrant alone, and a steward that quits could hand it over.

## Test

`three_of_four_voters_go_on_without_their_pinned_steward`, in `crates/lab/tests/stalls.rs`, is an expected failure. The checker's excuse is `steward_away`.
