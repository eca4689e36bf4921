# LATE 50: after many restarts of one epoch, a round without a quorum kept its guests waiting

**Fixed.** Nothing was lost, and no epoch was told wrongly.

## How it showed

The fuzzer found it, with seed 110000591 at 0e61a4b: "waits for quorum without cause". A storm had one epoch mustered again and again, and ended with a cut into five. When that healed, a round of 11 got the other 41 peers as guests.
Their votes anchored it 6 s later. But its roster had 6 of the 20 voters needed, and it was not begun again. The 11 closed the epoch by themselves, so peers that had restarted told their first epoch 99 s after the healing.

The seed passes at 0c8a5b6 by chance: the six plays of the test below fail there too. The cause came with the fix for [HOLE 12](hole-12-false-guests-put-off-the-seal.md).

## Cause

A peer that has just started answers only in a round whose roster has a quorum. A crowd of guests normally has the round begun again within seconds.
But guests can be invented, so `verdict::may_restart` leaves a round for twice as long each time that its epoch has been begun again with uploads to lose. True restarts count too, and after five the wait is 96 s.

## Fix

An anchor that names a round whose roster lacks a quorum has the signatures of guests, and no roll can fake those (`verdict::is_anchored_by_guests`). Such a round has a backoff of its own, which counts only the restarts of such rounds.
It doubles as the other does, so a round still soon lasts until its seal. The reasons for beginning a round again are the same, and so are anchors and votes.

## Tests

`a_round_that_its_guests_have_anchored_seats_them_however_often_its_epoch_was_begun_again` is in `crates/lab/tests/first_answers.rs`. At 0e61a4b all six plays of its scenario broke promise 4, with first answers 80 to 84 s after the healing.
Now those come after 8 to 19 s. The seed passes, with 6 s.

## Attacks

A tester, at c20566d, gave eleven real peers eight restarts in one epoch and then a three-way cut. The first answer came 7 and 17 s after the healing, against 84 s at 0e61a4b.

## Cost

Such a round loses the uploads that it has begun, where it might have gone on to its seal. An epoch in which the cut and its healing come five times over would wait as before.
