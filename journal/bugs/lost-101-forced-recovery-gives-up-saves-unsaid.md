# LOST 101: `recover --force` gives up saved checkpoints without its warning

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

Seven of nine voters, most of them behind routers, were cut off during the command, and saved before the "yes". The command did not say LATER CHECKPOINTS MAY HAVE BEEN SAVED, and signed.

## Cause

The warning was left out while the anchor was fresh, since the second look was to notice a lost quorum. That counted only voters who can be dialled, so it never had one to lose.

## Fix

A recovery warns whenever the answers cannot rule out a later save. The second look counts the voters who report to a leader too, but only reports that were made after it began, and refuses if there was a quorum and is none now.
A leader's answer leaves out those who have yet to report on its newest anchor, so the survey now remembers reporters for 3 s.

## Test

`a_draft_does_not_hold_on_silence_nor_once_its_voters_have_gone`, in `crates/protocol/tests/hostile/rollbacks.rs`.
