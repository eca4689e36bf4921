# LOST 24: a journal that forked was replayed along its dead branch

**Fixed.** Every branch of the journal is looked at, and the best by the newest anchor is replayed.

## How it showed

A tester of the core suspected it from reading 0c8a5b6, and a test then showed it. Four voters come back from a blackout without their newest update, whose file is not found. They skip, and back five more updates.
After a second blackout that file is there again. They replayed it, and went on without the backed updates.

## Cause

Where two updates had one parent, `Journal::after` took the one of the higher rank. An update outranks a skip, however much follows the skip. A journal forks like that when a holder goes on from an earlier state of its own.

## Fix

`Journal::after` (`crates/protocol/src/storage/journal.rs`) gives the updates of all branches. The replay chooses among their ends as it does among stored states, and takes the way to that end.
What a holder reports as synced, and which states it keeps for that, go by its tip's branch.

## Tests

`a_journal_that_forks_is_replayed_along_the_backed_branch`, in `crates/protocol/tests/hostile/replays.rs`, failed before. It has not been played on real processes.

## Attacks

A tester at 69f08a4 forked the journals of one peer and of four, by taking an update away in one blackout and putting it back in the next. All three runs replayed the backed branch.

## Cost

None.
