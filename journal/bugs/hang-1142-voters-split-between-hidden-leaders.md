# HANG 1142: with the only server's disk full, the voters could not agree on a leader

**Fixed.** Training went on, and nothing was saved for over a minute.

## How it showed

In one of the first 800 storms that combine hole punching with full disks: "waits for votes without cause". The only dialable peer had a full disk, and so no seat. The others went on in a round over the holes that they had punched.

## Cause

With nobody to dial, the voters' leader was the first in line that a voter could reach. That was written for a round of one. Here four voters reached the first, and the fifth only the second. A quorum took all five.

## Fix

In such a round its own leader leads the voters too, since every member checks in there (`types/anchor/voters.rs`).

## Test

`voters_who_cannot_be_dialled_agree_on_a_leader_while_the_only_server_has_no_seat`, in `crates/lab/tests/fuzz.rs`, replays the case.
