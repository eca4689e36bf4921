# WRONG 49: voters who have missed a warrant confirm a state that lacks the saved checkpoint

**Fixed.** It followed from two things that the design wanted at once.

## How it showed

`shifts-with-a-warrant` in [the check from outside](../../outside/history_cases.py), on real peers, with the default settings and sound disks:

1. Twelve peers go off at epoch 22. Five come back, and `recover --yes` runs from a timer.
2. The five save epoch 30, and go off.
3. The other seven come back. After their minute they confirm each other, tell epoch 22 with 20 as saved, and train.

None of those answers was backed. `recover` refused to sign for the seven, and `export` said that a newer checkpoint may exist. When the five were back,
the seven's 30 epochs were discarded, and nothing saved was lost. At 5a969e5 the seven would have waited.

## Cause

A [confirmation](../nights.md) takes voters who meet every quorum, with one to spare: six of twelve. A [warrant](../warrants.md) takes five. So the two sets need not meet,
and the seven have the same disks and messages as in a run with no warrant, where they are meant to train.

## Fix

The voters who confirm and those who sign a warrant must together be more than all the voters.

| option | price |
| --- | --- |
| Confirm with a quorum, as at 5a969e5 | Six or seven of twelve cannot train in the morning until `recover` has run |
| Sign a warrant for seven of twelve or more | Five or six of twelve need `--force` |
| `recover` keeps each signed warrant, and hands it to peers that have missed it | It only narrows the bug: the timer must fire within their first minute |
| A rule of the run says whether it is recovered from a timer, and only the other kind confirms | One more setting, and a `recover` by hand would need `--force` in the other kind |
| **Sign for seven of twelve or more, and let `--force` sign a warrant for five** | Five or six of twelve save only once the organiser has chosen to go on. Six still train |

We chose the last, since it keeps the mornings, and does not push anybody toward an order, which can give up saved work. `recover` now asks whether the voters whom it leaves out could confirm a round.
That alone would have left no warrant but a quorum's, because a blocking set of voters who had never stopped could confirm with nobody to spare. So that exception now takes a majority.

We first removed it altogether. Then two running voters of three could not confirm their steward once its disk was wiped, and a test in `sole_server.rs` failed.
The price of mending that is that the steward alone, of three voters or more, needs `--force`.

| voters, with no steward | 2 | 3 | 4 | 5 | 7 | 8 | 12 | 32 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| confirm a round | 2 | 2 | 3 | 3 | 4 | 5 | 6 | 14 |
| `recover`, before | 1 | 1 | 2 | 2 | 3 | 4 | 5 | 13 |
| `recover`, now | 1 | 2 | 2 | 3 | 4 | 4 | 7 | 19 |

So a timer does little for a large run, where a quorum is 20 of 32. Asking for 16 to confirm would let it sign for 17. That was not tried.

## Test

`a_first_answer_has_what_was_saved_under_a_warrant_that_everybody_in_reach_has_missed`, in `hostile/warrants.rs`, was the expected failure. It now plays first shifts of five, six and seven.
The model of confirmations has the organiser's warrants too, and fails with either half of the fix taken out.
