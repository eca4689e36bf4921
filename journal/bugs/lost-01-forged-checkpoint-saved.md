# LOST 1: any member could have weights of its own called saved

**Fixed.** Holders and voters take only checkpoints that their own seals name by hash.

## How it showed

The review of b89677d found it.
A member with no seat and no vote signed a seal alone, gave it the true branch and epoch, and offered it as a copy. Honest
voters stored it, signed receipts and called it saved, and the true checkpoints were deleted. The same offers filled disks,
or stopped the anchors. A leader could name such a floor too.

## Cause

`Proposal::may_be_saved` compared a branch and an epoch, which anybody can write into a seal. Copies, the leader's choice
of a floor and the voters' check of it all rested on that.

## Fix

- Each seal has an `Ancestry`: the hash of the rank and state root of each checkpoint in its history from the floor on, and of
  the newest sixteen in any case. It follows from the parent's, and `check_follows` checks that. A full list (128) keeps
  its oldest 32, which are what holders store while there is no quorum, its newest 32, and between them those that slow disks store. `may_be_saved` compares with this list.
- `checkpoint::write_each` refuses chunks of the wrong length or number.
- `export` calls a floor saved on receipts that it has verified, on its own disk's word, or on the word of two voters.
  One peer's word used to do.

A member that gets the swarm to follow a history of its own has that history's checkpoints saved. That is HOLE 3.

## Tests

`crates/protocol/tests/hostile/floors.rs` (all five failed before), `crates/protocol/src/tests/ancestry.rs`,
`a_floor_without_receipts_is_not_called_saved_on_one_peers_word`,
`chunks_that_could_not_be_read_back_are_not_written_even_if_they_have_the_root`, and `crates/cli/tests/organiser/versions.rs`.

## Cost

- **The format of seals has changed, and a run cannot be carried over.** The charter file now names its format, and every command refuses a folder
  of b89677d untouched. Export with the old version, and begin a new run from those weights.
- A stored seal grows by about 550 bytes, and by up to 4.5 kB while nothing is saved. Within a branch the list is not sent.
- With over 128 unsaved checkpoints, most of those in the middle cannot be saved. Newer ones can.
- If the newest anchor lacks receipts and only one voter is in reach, `export` calls a saved checkpoint unconfirmed.

## Attacks

No way was found to have a checkpoint stored or saved that is not in the history which the peer follows. On 40 random trees of 700 seals, no seal named
one that was not its ancestor. The first reproductions, with real nodes and `export`, pass. The test of `write_each` fails without its check, and the test of
versions does not end without its check, since `join` then runs. Real folders of b89677d were left untouched by every command that was tried.

- A visitor that offered each *true* checkpoint while there was no quorum could still fill a disk: 28 were stored, where a holder stops at 9. A copy that
  is not anchored now needs room like any other (`crates/protocol/tests/hostile/appetites.rs`).
- That limit left holders that had filled up at different times with no checkpoint in common, so nothing newer was saved until training went on.
  A copy from another holder is now taken up to the limit for all branches, which is 25: `holders_that_filled_up_at_different_times_…` in `disks.rs`.
- `claim` did not look at the folder's format. Now it does.
