# HANG 126: voters left at their caps without handing over

**Fixed.** A peer begins to leave a little short of its cap.

## How it showed

An independent test of home networks found it. Four of nine voters met their caps together, and nothing was saved again.

## Cause

The sockets failed at the very count at which leaving began.

## Fix

Leaving begins when 5% of the cap is left, or 1 GB if that is less. The sockets still fail at the cap.

## Tests

`a_peer_begins_to_leave_while_it_has_data_left_to_hand_its_vote_over`, in `crates/node/src/caps/month.rs`.

## Cost, and what is left

Up to that much of the cap goes unused. A peer that moves all of it within the handover is still cut off.
