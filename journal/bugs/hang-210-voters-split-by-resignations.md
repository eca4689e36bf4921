# HANG 210: voters who differ on who has resigned follow two leaders for good

**Fixed.** A leader that is short of a quorum tells every voter in its roster of the resignations that it knows.

## How it showed

`voters_who_quit_do_not_hand_over_to_others_that_all_lack_the_backed_epoch` began to fail when a new run id moved its roles. Eight of twelve voters quit and came back. The other four never voted again, so nothing was saved, and later no anchor was made.

## Cause

The four still had the resignations, which put those who signed them last in the line of leaders. So they reported to a leader of their own, and resignations passed only between a leader and those who report to it.
That test's peers keep their ids when they restart. A real restart voids a resignation, so on real peers it takes one that outlasts a cut, as of a failed disk. That has not been played.

## Fix

The leader tells the voters who do not report to it too. A voter that so hears of a resignation under its present id consents to vote, and the handover that follows voids them all.

## Tests

That test, unchanged, in `crates/protocol/tests/hostile/backing.rs`.
