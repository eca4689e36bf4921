# WRONG 102: a peer that is cut off calls old parameters backed

**Fixed.** A read of `backed` asks a quorum of the voters.

## How it showed

An independent check of clients' records found it. For up to 16 s after one of five peers was cut off, `step()` gave epoch 37 as backed, while the others had told 44 as saved.

## Cause

`backed` went by the last anchor, until that was 24 s old or the peer's own roster had lost its quorum.

## Fix, tests and cost

They are those of [WRONG 9](wrong-09-stale-after-a-pause.md#the-read-index). The test of the cut is `a_read_has_what_a_leader_saved_just_as_it_was_cut_off_and_that_leader_gets_no_answer`.

## What is left

`status()` asks nobody. Its `backed` now ends once the peer's round has been silent for 3.5 s, or the peer knows of a later saved checkpoint.
