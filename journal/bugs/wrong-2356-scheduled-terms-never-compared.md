# WRONG 2356: a term with a schedule is never compared with the run's

**Open.** Found by an independent test of the clients, by a model. A fix was tried and undone.

## How it shows

A volunteer weighed a term 4 for 1. It warmed up by `epoch`, so the volunteer was let in, and its updates were 100 to 150% off.

## Cause

Losses are compared at epoch 0 only.

## What failed

Commit 4612fe25 also told the function that the epoch was 10, 300 and 10,000. Another test by a model found that this harmed sound programs, which is worse:

- A switch that the function sets from some epoch on, as in `if epoch >= 200: model.is_binary = True`, stayed set. Updates of the first epochs were 82 to 105% off, in silence. A `sys.exit()` at a late epoch ended the program.
- With noise that warms up, one seed decided whether the loss changes with the epoch. 4 of 24 starts of the organiser's own program were refused.

A module's attributes could be put back, but not those of a closure or a global. What is left to try is to compare at epochs that the run has reached, with figures that the organiser makes in a process of its own.

Until then, give all volunteers the same file.

## Tests

In `python/tests/test_odd_programs.py`, `test_a_term_that_begins_later_is_compared_with_the_organisers` is an expected failure. `test_the_checks_set_off_no_switch_that_is_meant_for_a_later_epoch` guards against the fix that failed.
