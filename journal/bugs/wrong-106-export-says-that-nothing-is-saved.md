# WRONG 106: `export` says that nothing is saved, when it cannot know

**Fixed.** Found by an independent test of clients' records.

## How it showed

The only peer in reach was on an old disk. With epoch 30 saved, `export` said "no checkpoint is saved yet".

## Cause

The refusal did not ask whether a quorum had confirmed the anchors.

## Fix

Unless one has, it says that a saved checkpoint may exist. Nor does it then say that an epoch is not kept, but only that no peer in reach has sent it.

## Test

`with_nothing_saved_the_visitor_says_why` and `an_older_checkpoint_is_taken_only_if_it_is_anchored_and_otherwise_those_in_reach_are_listed`, in `crates/protocol/src/client/tests/mod.rs`.
