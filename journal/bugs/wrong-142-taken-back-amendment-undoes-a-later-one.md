# WRONG 142: a change that was taken back, or a pending schedule, undoes a later one

**Fixed.** An amendment changes only what it names, and one that is taken back has no effect.

## How it showed

An independent test of the organiser's tools found it. `--lr 2 --from 45` was taken back, and `--lr 0.125` was confirmed. At 45 the rate went to 1. A pending `--decay-epochs` undid a later `--final-lr`, and the run ended.
A known issue had the same root: `--from` left out a value that was already in force, so that did not return after a sooner change.

## Cause

A take-back was one more amendment, with the value of its time. One change held all five keys of the schedule, and a cool-down a peak rate that nobody had named.

## Fix

Version 3001 has a change for each key, a cool-down, and a withdrawal. Naming the old value for the same epoch signs a withdrawal, and so does `--withdraw`. Any other value that is named with `--from` is signed.
`amend` refuses a change with which a pending one would no longer fit, and names pending changes of the same setting.

Lists that are signed keep their meaning. A run at version 3000 is still amended in the old forms. Where one of those would undo a new change, `amend` refuses, and says to withdraw it.

## Tests

In crates/cli/src/amend/tests.rs: `what_is_taken_back_or_was_never_named_undoes_no_later_change`, `a_value_that_is_named_for_an_epoch_returns_there_though_it_was_in_force_when_it_was_signed`, and
`random_commands_delays_and_rollbacks_give_the_settings_that_the_guide_says`, which plays 300 seeds of 20 commands against a model of the guide.

## Cost

A withdrawal needs `amend --upgrade` in an older run. Each key counts towards the run's 1,024 changes.
