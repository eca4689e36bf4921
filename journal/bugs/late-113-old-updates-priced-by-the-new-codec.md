# LATE 113: after the codec is amended, a peer fetches large updates in place of one state

**Open.** No fix has been tried.

## How it showed

An independent test of the fuzzer's failing seeds found it at 31daad28.
The codec was amended from `f32` to one bit. Four emptied peers each fetched four old updates in place of one state of the same size, and took a minute where 20 s would do. It has shown only in the simulator.

## Cause

`Replica::fetch` prices past updates by the present codec.

## Tests

One test is expected to fail: `peers_fetch_one_state_in_place_of_larger_updates_from_before_a_change_of_codec`.

## What is left

Add up the missing updates' own sizes.
