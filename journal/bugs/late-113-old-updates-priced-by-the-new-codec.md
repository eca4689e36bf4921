# LATE 113: after the codec is amended, a peer fetches large updates in place of one state

**Fixed.** Each missed update is priced by the codec of its own epoch.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
The codec was amended from `f32` to one bit. Four emptied peers each fetched four old updates in place of one state of the same size, and took a minute where 20 s would do. It has shown only in the simulator.

## Cause

`Replica::fetch` priced past updates by the present codec.

## Fix

It takes the sizes from the missed seals' own settings, and replays no more from journals either than a state is worth.

## Tests

`peers_fetch_one_state_in_place_of_larger_updates_from_before_a_change_of_codec` was the expected failure.

## Cost

None.
